"""Returns 600 of a payment that member 2 of `kestrel dev` has received. Give the payment's id."""

import sys
from datetime import UTC, datetime
from pathlib import Path

from kestrel import Client, Profile, payment_id_of

profile = Profile.load("kestrel-dev/cluster.toml")
instructed = datetime.now(UTC)  # Keep it with the refund: a repeat must give the same.
with Client(profile, Path("kestrel-dev/keys/member-2.key").read_text()) as payee:
    # A credit in the feed serves as well, and saves this read.
    payment = payee.received(sys.argv[1])
    refund = payment.returning("FOCR", 600)
    assert payee.pay(payment_id_of("refund-7"), refund, since=instructed).settled
    print("returned 600")

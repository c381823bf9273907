"""Refuses a recall that member 2 of `kestrel dev` was sent. Give the payment's id."""

import sys
from pathlib import Path

from kestrel import Client, Notice, Profile, payment_id_of

profile = Profile.load("kestrel-dev/cluster.toml")
with Client(profile, Path("kestrel-dev/keys/member-2.key").read_text()) as payee:
    [told] = payee.find_payments(sys.argv[1], with_notices=True).notices
    recall = told.notice
    answer = Notice(told.sender, recall.payer, recall.payment_id, "recall_refusal", "CUST")
    # The answer cannot have been sent before the recall, so that block serves as its `since`.
    decision = payee.pay(payment_id_of(f"answer to {told.id}"), answer, since=told.place.height)
    assert decision.settled
    print("refused the recall")

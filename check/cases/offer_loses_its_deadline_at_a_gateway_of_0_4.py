# Verdict: holds (core)
"""A cluster of rules 4 is being upgraded, and one of its three replicas still runs release 0.4.0. It requires no
signatures. A bank's program, with this release's Python client, makes an offer with a deadline. Its payee accepts late.

Promised (docs/guarantees.md): an offer "settles in no block that is dated at or after its deadline".
docs/versions.md: until the activation "a new operation gets a retryable error".
What happened: the upgraded gateways gave that error, so the client went on to the old one. That ignored the field,
and made the offer with no deadline. The client was told that it settled, and the late acceptance paid.
With --control all three are upgraded.
"""

import os
import time

import cluster
from kestrel import Client, Offer, Profile, Transfer, Unknown
from known_kit import IS_CONTROL, Site, new_id, until, verdict

cluster.RULES = "4"
site = Site(replicas=3, accounts=1).open()
if not IS_CONTROL:
    site.stop(2)
    site.start(2, program=os.environ["KESTREL_0_4"])
    assert site.ready(2)
payer, payee = (Client(Profile.load(site.dir / "cluster.toml"), site.key(m).read_text(), deadline_s=15) for m in (1, 2))
id, deadline_us = new_id(), int((time.time() + 5) * 1e6)
try:
    print("the offer:", made := payer.pay(id, Offer(Transfer(101, 201, 700), 600_000, deadline_us)))
except Unknown as error:
    print(error)
    verdict()
until("the deadline", lambda: time.time() * 1e6 > deadline_us + 1e6)
print("the acceptance:", accepted := payee.accept(1, id))
late_s = site.date_of(0, accepted.place.height) - deadline_us / 1e6
verdict(
    made.settled
    and accepted.settled
    and late_s >= 0
    and f"{site.gained(201)} was paid {late_s:.1f} s after the deadline"
)

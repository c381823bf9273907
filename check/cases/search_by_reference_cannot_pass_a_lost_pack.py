# Verdict: holds (old-payments)
"""Sixteen archived payments have one reference, as a standing order does. Then every copy loses a later pack.

Promised (old-payments.md): of a lost block, "a search passes over it", and says so in `truncated_before`.
With --control there are fifteen.
"""

import uuid

from desk import PATIENT
from kestrel import Transfer
from old_payments_kit import CONTROL, Scheme
from operator_kit import verdict

desk = Scheme(replicas=1).open()
desk.register_observer()
with desk.client(1) as payer:
    paid = [payer.pay(uuid.uuid4(), Transfer(101, 201, 5, "RENT")).place for _ in range(15 if CONTROL else 16)]
desk.archive_once("--to archive")
[(_, lost)] = desk.pay_singly(1)
desk.archive_once("--to archive")
[(_, above)] = desk.pay_singly(1)
desk.expire_all()
for pack in list(desk.home.glob("archive/blocks/*/*/*")):
    first, last = map(int, pack.name.split("-")[:2])
    if first <= lost.height <= last:
        pack.unlink()
desk.serve_archive()
desk.await_old(above)
code, said = desk.attempt(f"payment --reference RENT --prefer-observers {PATIENT}", 1)
with desk.client(1, prefer_observers=True) as payer:
    found = not code and payer.find_payments(reference="RENT")
assert code or (len(found.entries), found.truncated_before > lost.height) == (len(paid), True), found
verdict(code and f"the search exits with {code}: {said.splitlines()[-1]}")

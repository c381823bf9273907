# Verdict: holds (old-payments)
"""Two payments are below the floor, and each has a later, retained entry under the same id. One is an offer that was
accepted after the floor. The other was returned in part, under its own UETR. The observer with the archive restarts.

Promised (old-payments.md): "Rust, Python and the command line take too old, or an answer that stops at the floor, only
from an observer that has the archive". Only a search that finds the payment itself needs none.
With --control the offer is accepted below the floor, and the return has a fresh id.
"""

import signal
import uuid

from desk import PATIENT
from kestrel import Transfer, errors
from old_payments_kit import CONTROL, OBSERVER, Scheme
from operator_kit import verdict

desk, faults = Scheme(replicas=1).open(), []
desk.register_observer()
offered, paid = str(uuid.uuid4()), str(uuid.uuid4())
with desk.client(1) as payer, desk.client(2) as payee:
    payer.offer(offered, Transfer(101, 201, 9), 300_000)
    place = payer.pay(paid, Transfer(101, 201, 1000)).place
    assert not CONTROL or payee.accept(1, offered).settled
    floor = desk.next_height()
    assert CONTROL or payee.accept(1, offered).settled
    back = uuid.uuid4() if CONTROL else paid
    assert payee.pay(back, payee.received(paid).returning("AC04", 400)).settled
desk.archive_once("--to archive")
desk.run(f"floor raise --to {floor} --kept-in archive {PATIENT}")
desk.serve_archive()
desk.await_old(place)
desk.await_floor(place, 0)
desk.run(f"file incoming {offered} --payer 1 --prefer-observers {PATIENT}", 2)
with desk.client(2, prefer_observers=True) as payee:
    assert payee.received(paid, 1).amount == 1000

desk.stop(OBSERVER, how=signal.SIGTERM)
for line in (
    f"file incoming {offered} --payer 1",
    f"return {paid} --payer 1 --reason AC04 --amount 100 --id {uuid.uuid4()}",
):
    code, said = desk.attempt(f"{line} --prefer-observers --deadline-ms 3000", 2)
    faults += [f"`{line}` exits with {code}: {said}"] * ("not yet known" not in said)
for member, name, read in (2, "received", lambda it: it.received(paid, 1)), (1, "payment", lambda it: it.payment(paid)):
    with desk.client(member, prefer_observers=True, deadline_s=3) as client:
        try:
            faults.append(f"Python's {name} gives {read(client)}")
        except errors.TooOld:
            faults.append(f"Python's {name} raises TooOld")
        except errors.Unknown:
            pass
verdict("; ".join(faults).replace("\n", " "))

# Verdict: holds (old-payments)
"""One observer has the archive, and another has none. Each is stopped in turn, while members prefer observers.

Promised (old-payments.md, observers.md): nothing that the archive holds is called too old, or left out of a statement.
What an observer with the archive says is final. Payments, and reads of what is retained, need no observer.
"""

import signal
import uuid
from collections.abc import Callable
from typing import Any

from desk import PATIENT
from kestrel import Transfer, errors
from old_payments_kit import OBSERVER, Scheme
from operator_kit import verdict

PLAIN, SHORT_S = OBSERVER + 1, 2
desk, faults = Scheme(replicas=1).open(), []
[(gone, _)] = desk.pay_singly(1)
desk.raise_floor(desk.next_height())
desk.register_observer()
desk.run(f"observer add --host 127.0.0.1 --port {desk.port + 3 * PLAIN} {PATIENT}")
with desk.client(1) as payer:
    old = str(uuid.uuid4())
    place = payer.pay(old, Transfer(101, 201, 7), since=int(desk.next_height())).place
desk.expire_all()
with desk.client(1) as payer:
    recent = str(uuid.uuid4())
    assert payer.pay(recent, Transfer(101, 201, 9), since=int(desk.next_height())).settled
desk.serve_archive()
desk.start(PLAIN)
assert desk.ready(PLAIN)
desk.await_old(place)
desk.await_floor(place, PLAIN)
desk.await_floor(place, 0)

READS: dict[str, tuple[str, Callable[[Any], Any]]] = {
    "old payment": (f"payment {old} --as 2", lambda it: it.find_payments(old).entries[0]),
    "old receipt": (f"receipt {place.height}:{place.position}", lambda it: it.receipt(place)),
    "statement": ("statement 201 --csv", lambda it: [e for page in it.statement(201) for e in page.entries][1]),
    "recent payment": (f"payment {recent} --as 2", lambda it: it.find_payments(recent).entries[0]),
    "payment before the archive": (f"payment {gone} --as 2", lambda it: it.find_payments(gone)),
}


def by_command(line: str, deadline_s: float) -> str:
    code, said = desk.attempt(f"{line} --prefer-observers --deadline-ms {deadline_s * 1000:.0f}", 2)
    if code == 0:
        return "short" if line.startswith("statement") and f"entry,{place.height}," not in said else "answered"
    return "too old" if "too old:" in said else "unknown" if "not yet known" in said else said


def by_python(read: Callable[[Any], Any], deadline_s: float) -> str:
    with desk.client(2, prefer_observers=True, deadline_s=deadline_s) as payee:
        try:
            read(payee)
        except (errors.TooOld, errors.Unknown, IndexError) as error:
            return {errors.TooOld: "too old", errors.Unknown: "unknown", IndexError: "short"}[type(error)]
    return "answered"


def expect(when: str, old: str, before_archive: str) -> None:
    for name, (line, read) in READS.items():
        due = {"recent payment": "answered", "payment before the archive": before_archive}.get(name, old)
        deadline_s = SHORT_S if due == "unknown" else 60
        got = by_command(line, deadline_s), by_python(read, deadline_s)
        faults.extend([f"{when}, the {name} is {got}"] * (got != (due, due)))


for _ in range(3):
    expect("with both observers", "answered", "too old")
desk.stop(PLAIN, how=signal.SIGTERM)
expect("without the plain observer", "answered", "too old")
desk.start(PLAIN)
assert desk.ready(PLAIN)
desk.stop(OBSERVER, how=signal.SIGTERM)
expect("without the archive's observer", "unknown", "unknown")
desk.stop(PLAIN, how=signal.SIGTERM)
expect("with no observer", "unknown", "unknown")
since = desk.next_height()
desk.run(f"transfer --from 101 --to 201 --amount 1 --id {uuid.uuid4()} --since {since} --prefer-observers {PATIENT}", 1)
desk.run(f"return {recent} --reason FOCR --prefer-observers {PATIENT}", 2)
with desk.client(1, prefer_observers=True) as payer:
    assert payer.pay(uuid.uuid4(), Transfer(101, 201, 1), since=int(since)).settled

# Once all have said so, it is final that none has the archive.
desk.start(OBSERVER, PLAIN)
assert desk.ready(OBSERVER, PLAIN)
line, read = READS["old receipt"]
got = by_command(line, 60), by_python(read, 60)
faults += [f"with no archive anywhere, the old receipt is {got}"] * (got != ("too old", "too old"))
verdict("; ".join(faults))

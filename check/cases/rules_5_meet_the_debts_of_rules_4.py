# Verdict: holds (found)
"""Two ledgers activate rules 5. In a net one, a member has reserved the day's credit under a cap of zero. In one with
no model, a settlement was recorded and moved no balance.

Promised (docs/clearing.md): the close is refused before the central bank pays, and the guide's way out pays nothing
twice.
"""

import uuid

from desk import OPENING, PATIENT
from kestrel import Hold, Transfer
from known_kit import verdict
from settlement_kit import Scheme

AMOUNT, HOUR_MS = 25_000, 3_600_000


def refuses_the_close(scheme, day, reason):
    code, said = scheme.attempt(f"day close {day} {PATIENT}")
    return code == 3 and reason in said and "note: member 2" in said


net = Scheme("--net", "EUR", "--rules", "4")
net.run(f"member cap 2 --limit 0 {PATIENT}")
assert net.transfer(101, 201, AMOUNT) is None
assert net.client(2).pay(uuid.uuid4(), Hold(1, Transfer(201, 301, AMOUNT), HOUR_MS)).settled
net.run(f"rules activate 5 {PATIENT}")
if not refuses_the_close(net, "2020-01-01", "debit_cap_exceeded"):
    verdict("a credit that backs a hold is to be paid out")
net.run(f"hold confirm 1 {PATIENT}", 2)
net.run(f"day close 2020-01-01 {PATIENT}")
assert net.position(2).net_debit == 0
net.end()

old = Scheme("--rules", "4")
assert old.transfer(101, 201, AMOUNT) is None
assert "no settlement model" in old.run(f"day close 2020-01-01 {PATIENT}")
for record in f"--member 1 --paid {AMOUNT}", f"--member 2 --received {AMOUNT}":
    old.run(f"day settle 2020-01-01 {record} --move-no-balance {PATIENT}")
old.run(f"rules activate 5 {PATIENT}")
if not refuses_the_close(old, "2020-01-02", "positions_unsettled"):
    verdict("another close is to be settled, and its records would be refused")
old.run(f"day model EUR prefunded {PATIENT}")
assert old.transfer(201, 101, AMOUNT) is None
old.run(f"day close 2020-01-02 {PATIENT}")
old.run(f"day model EUR net {PATIENT}")
ends = [(it.balance, it.net_debit) for it in map(old.position, (1, 2))]
verdict(
    ends != [(OPENING, 0)] * 2 and f"the balances do not match the settlement: {ends}",
    any(it.kind == "withdrawn" for it in old.events(0)) and "the operator is asked to pay the credit out again",
)

# Verdict: holds (found)
"""Member 2 has a cap of zero, which is never changed, an overdraft, and no money. In a prefunded currency it is paid
25,000, withdraws that, and holds 25,000 for member 3. The day is closed, the currency is made net, and the hold is
confirmed.

Promised (clearing.md): a change from prefunded to net needs "none past its cap once its credit is paid out", and "a
member's open offers and holds must fit its cap". invariants.rs: "No member can come to owe more than its cap."
What happened: the close clears the credit that backed the hold, and the change passes since it raises nothing further.
The member then owes the central bank 25,000 under a cap of zero. Until it confirms, one unit that it is paid has every
close refused. With --control there is no close before the change, which is then refused.
"""

from kestrel import Confirm, Hold, Transfer
from settlement_kit import IS_CONTROL, PATIENT, Scheme, verdict

AMOUNT = 25_000
scheme = Scheme("--prefunded", "EUR")
scheme.empty_accounts(2)
scheme.run(f"member cap 2 --limit 0 {PATIENT}")
scheme.run(f"account overdraft 201 --limit {AMOUNT} {PATIENT}")
assert scheme.transfer(101, 201, AMOUNT) is None
assert IS_CONTROL or scheme.withdraw(201, AMOUNT) is None
assert scheme.send(2, Hold(1, Transfer(201, 301, AMOUNT), 3_600_000)) is None
if not IS_CONTROL:
    scheme.run(f"day close 2020-01-01 {PATIENT}")
if scheme.attempt(f"day model EUR net {PATIENT}")[0] == 3:
    verdict()
assert scheme.transfer(101, 201, 1) is None
is_held_up = scheme.attempt(f"day close 2020-01-02 {PATIENT}")[0] == 3
assert scheme.send(2, Confirm(1, Transfer(201, 301, AMOUNT))) is None
scheme.attempt(f"day close 2020-01-02 {PATIENT}")
print(it := scheme.position(2))
verdict(
    it.net_debit > 0
    and f"in a net currency member 2 owes {it.net_debit} under a cap of 0, with a balance of {it.balance}",
    is_held_up and "a close was refused although no cap was cut",
)

# Verdict: holds (found)
"""A net currency is to be prefunded from tomorrow on. The operator's program closes the last net day and then sets the
model, in one batch. Member 2 has no money of its own, and paid member 3 25,000 that day, within its overdraft and cap.

Promised (docs/clearing.md): "A change to or from `net` needs the last close fully settled", and "A payee must get its
money in only one way".
What happened under rules 4: the change is judged by the close before, so it settles although it follows a close with
open positions. The block then clears that day's net debits with no payment. Its trial balance still shows member 2
owing 25,000 and member 3 owed as much, but neither settlement can be recorded. Member 3 withdraws the 25,000, and
member 1 then cannot withdraw what it had paid in.
The case passes if the change is refused, or if the closed day's positions can still be settled. With --control the two
commands go in two batches, and the change is refused as `positions_unsettled`.
"""

from kestrel import close_day, set_settlement_model, settle_net
from settlement_kit import IS_CONTROL, OPENING, PATIENT, Scheme, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
scheme = Scheme("--net", "EUR")
scheme.empty_accounts(*range(2, 10))
scheme.run(f"account overdraft 201 --limit {AMOUNT} {PATIENT}")
scheme.run(f"member cap 2 --limit {AMOUNT} {PATIENT}")
assert scheme.transfer(201, 301, AMOUNT) is None

close, change = close_day(DAY), set_settlement_model("EUR", "prefunded")
refusals = scheme.batch(close) + scheme.batch(change) if IS_CONTROL else scheme.batch(close, change)
assert refusals[0] is None
owed = {it.member: it.closing.net_debit for it in scheme.client(0).trial_balance(DAY).positions if it.closing.net_debit}
assert owed == {2: AMOUNT, 3: -AMOUNT}, owed

unrecorded = [scheme.batch(settle_net(it, "EUR", DAY, owed[it], account=it * 100 + 1))[0] for it in owed]
is_withdrawn = scheme.withdraw(301, AMOUNT) is None
is_short = scheme.withdraw(101, OPENING) is not None
print(scheme.position(2))
verdict(
    refusals[1] is None
    and any(unrecorded)
    and f"the model changed behind an unsettled close, whose settlements get {unrecorded}",
    is_withdrawn and "member 3 withdrew the credit that the trial balance tells the central bank to pay it",
    is_short and "member 1 cannot withdraw what it had paid in",
)

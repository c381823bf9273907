# Verdict: holds (found)
"""In a net currency, member 2 has two accounts, no overdraft and no money of its own. It is paid 25,000 into 201, and
sweeps that into 202. The day is closed and fully settled, so the central bank pays it the 25,000, and the operator
records that against 201. Another day is closed, and every net debit is zero. The operator then makes the currency
prefunded. Member 2 pays the 25,000 in 202 to member 3, which withdraws them.

Promised (docs/clearing.md): "A payee must get its money in only one way". In a prefunded currency "balances were paid
in at the central bank". A settlement takes an account below its overdraft only for a credit that was spent, and "the
member owes that with the next day's net debit".
What happened under rules 4: the settlement leaves 201 at -25,000 and 202 at 25,000, and no net debit. A payment looks
only at its own account, so 202 is spent again. The close clears that net debit and frees the cap. Member 2 ends at
-25,000 with no overdraft and no net debit, and member 1 cannot withdraw what it had paid in.
The case passes if the settlement, the change or the second payment is refused, or if the debt survives the close.
With --control member 2 leaves the money in 201.
"""

from kestrel import close_day, set_settlement_model, settle_net
from settlement_kit import IS_CONTROL, OPENING, PATIENT, Scheme, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
scheme = Scheme("--net", "EUR", accounts=2)
scheme.empty_accounts(*range(2, 10))
assert scheme.withdraw(102, OPENING) is None
scheme.run(f"member cap 2 --limit {AMOUNT} {PATIENT}")
assert scheme.transfer(101, 201, AMOUNT) is None
assert IS_CONTROL or scheme.transfer(201, 202, AMOUNT) is None
assert scheme.batch(close_day(DAY)) == [None]
assert scheme.batch(settle_net(1, "EUR", DAY, AMOUNT, account=101)) == [None]
if scheme.batch(settle_net(2, "EUR", DAY, -AMOUNT, account=201)) != [None] and not IS_CONTROL:
    verdict()
assert scheme.batch(close_day("2020-01-02")) == [None]
assert all(scheme.position(it).net_debit == 0 for it in range(1, 10))

if scheme.batch(set_settlement_model("EUR", "prefunded")) != [None] and not IS_CONTROL:
    verdict()
scheme.transfer(202, 301, AMOUNT)
assert scheme.batch(close_day("2020-01-03")) == [None]
scheme.withdraw(301, AMOUNT)
is_short = scheme.withdraw(101, OPENING) is not None
print(position := scheme.position(2))
is_lost = position.balance < 0 == position.net_debit
verdict(
    is_lost and f"member 2 was paid in both ways, and ends with {position.balance}, no overdraft and no net debit",
    is_lost and is_short and "member 1 cannot withdraw what it had paid in",
)

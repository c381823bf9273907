# Verdict: holds (found)
"""In a prefunded currency, member 2 has no money of its own, an overdraft of 25,000 and a cap of zero. It is paid
25,000, withdraws that, and then pays member 3 25,000 from its overdraft. The operator makes the currency net, closes
the day, and settles every position.

Promised (docs/clearing.md): "a change to `net` [needs] a day on which no credit was withdrawn", since "a payee must get
its money in only one way".
What happened under rules 4: the change is refused just after the withdrawal, but allowed once member 2 has paid. The
withdrawn credit then offsets that payment at the central bank, so member 2 has had it twice. It ends at -25,000 with a
cap of zero and no net debit, so no settlement can ever collect that, and member 1 cannot withdraw what it had paid in.
The case passes if the change is refused, or if member 2's shortfall is in its net debit. With --control member 2 does
not withdraw the credit.
"""

from kestrel import close_day, set_settlement_model, settle_net
from settlement_kit import IS_CONTROL, OPENING, PATIENT, Scheme, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
scheme = Scheme("--prefunded", "EUR")
scheme.empty_accounts(*range(2, 10))
scheme.run(f"account overdraft 201 --limit {AMOUNT} {PATIENT}")
scheme.run(f"member cap 2 --limit 0 {PATIENT}")
assert scheme.transfer(101, 201, AMOUNT) is None
if not IS_CONTROL:
    assert scheme.withdraw(201, AMOUNT) is None
    assert scheme.batch(set_settlement_model("EUR", "net")) == ["positions_unsettled"]
scheme.transfer(201, 301, AMOUNT)
if scheme.batch(set_settlement_model("EUR", "net")) != [None]:
    assert not IS_CONTROL
    verdict()

assert scheme.batch(close_day(DAY)) == [None]
for it in sorted(scheme.client(0).trial_balance(DAY).positions, key=lambda it: -it.closing.net_debit):
    if due := it.closing.net_debit:
        assert scheme.batch(settle_net(it.member, "EUR", DAY, due, account=it.member * 100 + 1)) == [None]
is_short = scheme.withdraw(101, OPENING) is not None
print(position := scheme.position(2))
verdict(
    position.balance + position.net_debit < 0
    and f"the currency became net after a credit was withdrawn, and no net debit covers member 2's {position.balance}",
    is_short and "member 1 cannot withdraw what it had paid in",
)

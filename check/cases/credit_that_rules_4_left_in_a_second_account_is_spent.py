# Verdict: holds (found)
"""Under rules 4 a net credit is swept into a second account, and is paid out against the first. The currency is made
prefunded, and rules 5 are activated. The member then pays the second account's balance to another, which withdraws it.

Promised (docs/clearing.md): "A payee must get its money in only one way". With --control the member covers its first
account, as the changelog's steps have it.
"""

from kestrel import close_day, set_settlement_model, settle_net
from settlement_kit import IS_CONTROL, PATIENT, Scheme, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
scheme = Scheme("--net", "EUR", "--rules", "4", accounts=2)
scheme.empty_accounts(2, 3)
assert scheme.transfer(101, 201, AMOUNT) is None and scheme.transfer(201, 202, AMOUNT) is None
for command in (
    close_day(DAY),
    settle_net(1, "EUR", DAY, AMOUNT, account=101),
    settle_net(2, "EUR", DAY, -AMOUNT, account=201),
    close_day("2020-01-02"),
    set_settlement_model("EUR", "prefunded"),
):
    assert scheme.batch(command) == [None]
scheme.run(f"rules activate 5 {PATIENT}")
assert not IS_CONTROL or scheme.transfer(202, 201, AMOUNT) is None
scheme.transfer(202, 301, AMOUNT)
verdict(scheme.withdraw(301, AMOUNT) is None and "a credit that the central bank has paid out leaves the scheme again")

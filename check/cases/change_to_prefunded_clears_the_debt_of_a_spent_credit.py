# Verdict: holds (found)
"""In a net currency, a bank with no money of its own is paid 25,000, and the day is closed. It pays that on to a third
bank, within its cap, and the central bank then pays it the same 25,000. Its balance is -25,000, and it owes that as the
open day's net debit. The operator now changes the currency to prefunded, and closes the day.

Promised (docs/clearing.md): "A payee must get its money in only one way", and of this very debt: "The member owes that
with the next day's net debit". In a prefunded currency "balances were paid in at the central bank".
What happened under rules 4: the change is allowed, and the close clears the net debit with no payment. No settlement
can be recorded for it, and the bank's cap is free again. The third bank withdraws the 25,000, so the payment has left
the ledger twice, and the first bank can no longer withdraw its own balance.
The case passes if the change is refused, or if the debt survives the close. With --control the currency stays net for
one more day, whose positions are settled before the change.
"""

from desk import OPENING, PATIENT
from known_kit import IS_CONTROL, Site, verdict

AMOUNT = 25_000
site = Site(replicas=1, accounts=1, init=["--net", "EUR"]).open()


def position(member):
    [it] = site.api(0, "/v1/member", member=member)["member"]["positions"]
    return int(it["net_debit"]), int(it["balance"])


def settle(day, debtor, creditor):
    site.run(f"day settle {day} --member {debtor} --paid {AMOUNT} {PATIENT}")
    site.run(f"day settle {day} --member {creditor} --received {AMOUNT} {PATIENT}")


for member in range(2, 10):
    site.run(f"withdraw {member}01 --amount {OPENING} --reference all {PATIENT}", member)
site.run(f"member cap 2 --limit {AMOUNT} {PATIENT}")
site.run(f"transfer --from 101 --to 201 --amount {AMOUNT} {PATIENT}", 1)
site.run(f"day close 2020-01-01 {PATIENT}")
site.run(f"transfer --from 201 --to 301 --amount {AMOUNT} {PATIENT}", 2)
settle("2020-01-01", debtor=1, creditor=2)
assert position(2) == (AMOUNT, -AMOUNT)
if IS_CONTROL:
    site.run(f"day close 2020-01-02 {PATIENT}")
    settle("2020-01-02", debtor=2, creditor=3)
if site.attempt(f"day model EUR prefunded {PATIENT}")[0] == 3 and not IS_CONTROL:
    verdict()
site.run(f"day close 2020-01-03 {PATIENT}")
site.attempt(f"withdraw 301 --amount {AMOUNT} --reference out {PATIENT}", 3)
is_short = site.attempt(f"withdraw 101 --amount {OPENING} --reference all {PATIENT}", 1)[0] != 0
debit, balance = position(2)
verdict(
    balance < 0 == debit and f"member 2 was paid in both ways, and ends with a balance of {balance} and no net debit",
    is_short and debit == 0 and "member 1 cannot withdraw what it had paid in",
)

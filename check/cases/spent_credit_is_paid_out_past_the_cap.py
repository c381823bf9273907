# Verdict: fails (found)
"""In a net currency, member 2 has a cap of zero and no overdraft. It is paid 25,000, and the day is closed. Before the
settlement is recorded, it pays that on and withdraws all that it had paid in. The central bank then pays it too.

Promised (P51): the cap bounds what a member owes the others. Nothing that it holds covers this debt.
"""

from desk import OPENING, PATIENT
from known_kit import Site, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
site = Site(replicas=1, accounts=1, init=["--net", "EUR"]).open()
site.run(f"member cap 2 --limit 0 {PATIENT}")
site.run(f"transfer --from 101 --to 201 --amount {AMOUNT} {PATIENT}", 1)
site.run(f"day close {DAY} {PATIENT}")
site.attempt(f"transfer --from 201 --to 301 --amount {AMOUNT} {PATIENT}", 2)
site.attempt(f"withdraw 201 --amount {OPENING} --reference all {PATIENT}", 2)
site.run(f"day settle {DAY} --member 1 --paid {AMOUNT} {PATIENT}")
site.run(f"day settle {DAY} --member 2 --received {AMOUNT} {PATIENT}")
[position] = site.api(0, "/v1/member", member=2)["member"]["positions"]
debt, balance = int(position["net_debit"]), int(position["balance"])
verdict(debt > 0 and balance < 0 and f"with a cap of 0, member 2 owes {debt} and has a balance of {balance}")

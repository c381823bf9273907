# Verdict: holds (found)
"""In a net currency, members 2 and 3 are each paid 25,000, and the day is closed. Before the settlement is recorded,
each pays that on and withdraws all that it had paid in. The central bank then pays it too. Only member 2 has a cap.

Promised (P51): the cap bounds what a member owes the others, and a credit that is to be paid out covers no withdrawal.
Both members once ended with a debt that nothing covered.
"""

from desk import OPENING, PATIENT
from known_kit import Site, verdict

AMOUNT, DAY = 25_000, "2020-01-01"
site = Site(replicas=1, accounts=1, init=["--net", "EUR"]).open()
site.run(f"member cap 2 --limit 0 {PATIENT}")
for member in 2, 3:
    site.run(f"transfer --from 101 --to {member}01 --amount {AMOUNT} {PATIENT}", 1)
site.run(f"day close {DAY} {PATIENT}")
for member in 2, 3:
    site.attempt(f"transfer --from {member}01 --to 401 --amount {AMOUNT} {PATIENT}", member)
    if site.attempt(f"withdraw {member}01 --amount {OPENING} --reference all {PATIENT}", member)[0]:
        site.run(f"withdraw {member}01 --amount {OPENING - AMOUNT} --reference rest {PATIENT}", member)
site.run(f"day settle {DAY} --member 1 --paid {2 * AMOUNT} {PATIENT}")
ends = {}
for member in 2, 3:
    site.run(f"day settle {DAY} --member {member} --received {AMOUNT} {PATIENT}")
    [position] = site.api(0, "/v1/member", member=member)["member"]["positions"]
    ends[member] = int(position["net_debit"]), int(position["balance"])
verdict(ends != {2: (0, 0), 3: (AMOUNT, 0)} and f"the members end with these net debits and balances: {ends}")

# Verdict: holds (found)
"""In a net currency the central bank pays member 2 its credit of 25,000, and member 2 spends the same credit. The timed
close of the next day comes before the operator has recorded that payout.

Promised (docs/clearing.md): "A payee must get its money in only one way".
What happened under rules 4: the close netted the two, so the record was refused under both dates. Member 2 had the
money twice, and owed nothing.
"""

from desk import PATIENT
from known_kit import verdict
from settlement_kit import Scheme

AMOUNT, MONDAY, TUESDAY = 25_000, "2020-01-06", "2020-01-07"
scheme = Scheme("--net", "EUR")
scheme.empty_accounts(2)
assert scheme.transfer(101, 201, AMOUNT) is None
scheme.run(f"day close {MONDAY} {PATIENT}")
assert scheme.transfer(201, 301, AMOUNT) is None

code, said = scheme.attempt(f"day close {TUESDAY} {PATIENT}")
records = (f"day settle {it} --member 2 --received {AMOUNT} {PATIENT}" for it in (MONDAY, TUESDAY))
if not any(scheme.attempt(it)[0] == 0 for it in records):
    verdict("the payout can never be recorded")
assert code == 3 and "positions_unsettled" in said and "member 1's" in said and "member 2's" in said, said

# Member 1 has not paid, and the operator says so.
scheme.run(f"day settle {MONDAY} --member 1 --carry-over {PATIENT}")
scheme.stop(0)
scheme.start(0)
assert scheme.ready(0)
scheme.run(f"day close {TUESDAY} {PATIENT}")
owed = {it.member: it.closing.net_debit for it in scheme.client(0).trial_balance().positions if it.closing.net_debit}
verdict(owed != {1: AMOUNT, 2: AMOUNT, 3: -AMOUNT} and f"the next close asks for {owed}")

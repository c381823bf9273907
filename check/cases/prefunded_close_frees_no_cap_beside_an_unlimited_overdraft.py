# Verdict: holds (found)
"""In a prefunded currency, the operator gives the central bank's account the largest overdraft that the ledger takes.
Member 1 pays member 2 as much as its cap allows, and the day is closed. So are two more days.

Promised (docs/rules.md): a close "also clears the net debits of prefunded currencies", and each bound on amounts "gives
`supply_exceeded`". docs/clearing.md: "The close has freed the caps."
What happened under rules 4: every close settles, says nothing, and clears no net debit. Member 1 can pay nobody, day
after day.
The case passes if the overdraft or a close is refused, or if member 1 can pay after the closes. With --control the
overdraft is a million less.
"""

from kestrel import close_day
from settlement_kit import IS_CONTROL, OPENING, PATIENT, Scheme, verdict

AMOUNT, LIMIT = 25_000, 2**63 - 1 - 9 * OPENING - 1_000_000 * IS_CONTROL
scheme = Scheme("--prefunded", "EUR")
if scheme.attempt(f"account overdraft 901 --limit {LIMIT} {PATIENT}")[0] == 3 and not IS_CONTROL:
    verdict()
scheme.run(f"member cap 1 --limit {AMOUNT} {PATIENT}")
assert scheme.transfer(101, 201, AMOUNT) is None
are_closed = all(scheme.batch(close_day(f"2020-01-0{day}")) == [None] for day in (1, 2, 3))
refusal = scheme.transfer(101, 201, 1)
verdict(are_closed and refusal and f"after three closes member 1 gets {refusal}, with {scheme.position(1)}")

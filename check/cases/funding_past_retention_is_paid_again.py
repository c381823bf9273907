# Verdict: holds (E20)
# Verdict under rules 9999: holds (E20)
"""An issue and a withdrawal are run again under their references, once the floor has passed their first runs.

Hoped for: each moves money once, or is refused as too old.
What happens: a reference is only a payment id, which then counts as new (docs/known-issues.md).
"""

import sys

from desk import PATIENT, Desk

FUNDINGS = {"account issue 201 --amount 7 --reference in-1": 0, "withdraw 101 --amount 7 --reference out-1": 1}
desk = Desk(replicas=1).open()
for line, member in FUNDINGS.items():
    desk.ask(line, member)
desk.forget_history(desk.next_height())
for line, member in FUNDINGS.items():
    desk.attempt(f"{line} {PATIENT}", member)
moved = desk.gained(201), desk.gained(101)
print("holds" if moved == (7, -7) else f"BUG: fundings of 7 moved {moved}")
sys.exit(moved != (7, -7))

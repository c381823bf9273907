# Verdict: holds (P178)
"""A funding is run twice under one reference, and one of the runs is given a number.

Promised (docs/offers.md): "Each command moves money only once for one account and reference".
What happens: a command that has a number takes no id from its reference, so both runs settle.
"""

import sys

from desk import Desk

desk = Desk(replicas=1).open()
for numbering in "", "--client 5 --seq 1", "--client 6 --seq 1":
    desk.ask(f"account issue 201 --amount 7 --reference in-1 {numbering}")
    desk.ask(f"withdraw 101 --amount 7 --reference out-1 {numbering}", 1)
moved = desk.gained(201), desk.gained(101)
print("holds" if moved == (7, -7) else f"BUG: fundings of 7 moved {moved}")
sys.exit(moved != (7, -7))

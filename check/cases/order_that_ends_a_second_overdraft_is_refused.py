# Verdict: holds (found)
"""Approvers sign a weekend's four orders on Friday: an overdraft of 500, its end, one of 700, and its end.

Proposed with --again, the last is applied. Without, it is the same request as the second. It must then not be called
settled while the credit of 700 stays in force.
"""

from desk import PATIENT
from known_kit import Site, verdict

site = Site(replicas=1, signed=True).open()
changes = ("500", "0", "700", "0", "0 --again")
*first, twin, last = [site.approved(f"account overdraft 101 --limit {change}") for change in changes]
for order in first:
    site.run(f"order submit {order} {PATIENT}")
assert "has been changed since" in site.run(f"order submit {twin} {PATIENT}", exits=1)
site.run(f"order submit {last} {PATIENT}")
left = site.ask("balance 101")["account"]["overdraft"]
verdict(left != "0" and f"an approved order to end an overdraft is refused, and {left} stays in force")

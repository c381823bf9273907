# Verdict: holds (found)
"""Approvers sign a weekend's four orders on Friday: an overdraft of 500, its end, one of 700, and its end.

Release 0.2.0 applies all four. What happens: the last is taken for a twin of the second, so the credit of 700 stays in
force until approvers sign again. No option overrides that.
With --control each order is proposed just before it is sent.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1, signed=True).open()
orders = (site.approved(f"account overdraft 101 --limit {limit}") for limit in (500, 0, 700, 0))
for order in orders if IS_CONTROL else list(orders):
    site.attempt(f"order submit {order} {PATIENT}")
left = site.ask("balance 101")["account"]["overdraft"]
verdict(left != "0" and f"an approved order to end an overdraft is refused, and {left} stays in force")

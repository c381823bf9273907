# Verdict: holds (K28 old-payments)
"""A member asks for a statement with neither a start nor an end. Its read of the disk is held up, and meanwhile the
floor passes every block that there was when it asked.

Promised: a statement with no start begins at the floor, and is never too old.
"""

from old_payments_kit import Scheme
from operator_kit import verdict

desk = Scheme(replicas=1).open()
desk.pay_singly(5)
page = desk.while_floor_passes(lambda: desk.api(0, "/v1/accounts/201/statement", member=2))
print(page)
if "code" in page:
    verdict(f"a statement with no start is {page['code']}")
balance = desk.api(0, "/v1/accounts/201/statement", member=2)["closing_balance"]
is_right = (len(page["entries"]), page["closing_balance"], int(page["truncated_before"])) == (1, balance, desk.floor())
verdict(not is_right and "the page is not the one that begins at the floor")

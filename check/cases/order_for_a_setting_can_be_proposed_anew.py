# Verdict: holds (known)
"""A second proposal of an overdraft is refused, while a later one and one from before the floor rose take effect.

With --control the floor stays.
"""

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

GRANT, WITHDRAW = (f"account overdraft 101 --limit {limit}" for limit in (777, 0))
site = Site(replicas=1, signed=True).open()
first, second = site.approved(GRANT), site.approved(GRANT)
site.run(f"order submit {first} {PATIENT}")
site.order(WITHDRAW)
for order in first, second:
    assert "the same change took effect" in site.run(f"order submit {order} {PATIENT}", exits=1)
anew = site.approved(GRANT)
site.next_height()
if not IS_CONTROL:
    site.raise_floor(floor := site.next_height())
    until("the floor", lambda: site.api(0, "/v1/feed?from_earliest=true")["next"]["height"] == floor)
site.run(f"order submit {anew} {PATIENT}")
verdict(site.ask("balance 101")["account"]["overdraft"] != "777" and "a later proposal did not take effect")

# Verdict: holds (found)
"""An order lasts an hour. All replicas are then down for five days, and it is submitted before the date is confirmed.

Promised (docs/signing.md): the order takes effect "not after" the time that its approvers were shown.
With --control the date is confirmed first.
"""

import os
import time

from known_kit import IS_CONTROL, Site, verdict

AGO_S, ALL = 5 * 86_400, range(3)
site = Site(replicas=3, signed=True)
os.chdir(site.home)
then = {"LD_PRELOAD": site.library("skew"), "SKEW_S": str(-AGO_S)}
site.start(*ALL, skew_s=-AGO_S)
site.bootstrap()
site.run("account freeze 302")
assert site.finish(site.spawn("policy allow-bearer --propose order --valid-hours 1", env=then))[0] == 0
for key in 1, 3:
    assert (
        site.finish(site.spawn(f"order approve order --key {site.dir}/approvers/approver-{key}.key", env=then))[0] == 0
    )
site.stop(*ALL)
site.start(*ALL)
site.await_leader()
if IS_CONTROL:
    site.order(f"date confirm {time.strftime('%F')}")
# The command checks the expiry by its own clock, which protects nobody from the holder of the key.
code, _ = site.finish(site.spawn("order submit order --signature-lifetime-s 3600", env=then))
site.attempt("policy show")
verdict(code == 0 and "an order took effect five days after it had expired")

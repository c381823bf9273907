# Verdict: holds (Y2)
"""Replicas that refuse every member say that members should be sent to them.

Promised (docs/reference.md, Watching): `/readyz` says that "members should be sent here", and the alerts tell of a
stall and of a replica that serves no members. Those rest on the metric `kestrel_serving`.

What happens: after `kestrel recover --closed` or a restore, a replica that is still closed answers `/readyz` with 200,
and its metric is 1. So no alert fires if `kestrel open` is forgotten, or misses a replica.
"""

import shutil
import sys
import time
import urllib.request

from cluster import Cluster


def admin(path):
    try:
        page = urllib.request.urlopen(f"http://127.0.0.1:{cluster.client_port(0) + 1}{path}", timeout=60)
    except urllib.error.HTTPError as error:
        page = error
    return page.status, page.read().decode()


cluster = Cluster(replicas=3).found()
cluster.stop(1, 2)
cluster.reboot(1, 2)
for i in 1, 2:
    shutil.rmtree(cluster.data(i))
# A survivor that still leads would lengthen its log, and `recover` would ask to be run again.
while cluster.status()["replicas"][0]["leader"] == 0:
    time.sleep(0.1)
cluster.start(1, 2)
cluster.recover(stay_closed=True)
refusal = cluster.call(0, "/v1/accounts/101", None, member=1)
assert "has not yet opened" in refusal["detail"], refusal
readiness, is_counted = admin("/readyz"), "\nkestrel_serving 1" in admin("/metrics")[1]
is_wrong = readiness[0] == 200 or is_counted
print(f"{'BUG' if is_wrong else 'OK'}: closed to members; /readyz says {readiness}; kestrel_serving is {is_counted:d}")
sys.exit(is_wrong)

# Verdict: holds (whole-answers)
"""A read of the log that runs through `kestrel recover` must fail.

Its first pages hold blocks that the recovery gave up, and its later ones would hold the blocks that replaced them.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Profile, Recovered, Transfer

cluster = Cluster(replicas=3).found()
profile = Profile.load(cluster.dir / "cluster.toml")
operator, payer = (Client(profile, cluster.key(member).read_text()) for member in (0, 1))
cluster.stop(2)
# A page holds about 16,384 requests.
for first in range(1, 20_000, 1000):
    payer.submit_batch(1, [(seq, Transfer(101, 201, 1)) for seq in range(first, first + 1000)])
log = operator.log()
next(log)
end = operator.token
timeline = cluster.api(0, "/v1/operator/log?from_height=1&to_height=1", member=0).get("timeline")

cluster.stop(0, 1)
for lost in (0, 1):
    shutil.rmtree(cluster.data(lost))
cluster.start(0, 1, 2)
cluster.recover()
for seq in range(1, end + 1):
    assert cluster.pay(0, seq, 1)["verdict"] == "settled"

try:
    print(f"BUG: the log went on for {len(list(log))} requests of two timelines, with no error")
    sys.exit(1)
except Recovered as error:
    print("the read fails:", error)
assert cluster.api(0, f"/v1/operator/log?from_height=1&timeline={timeline}", member=0)["code"] == "recovered"
assert len(list(operator.log())) == end

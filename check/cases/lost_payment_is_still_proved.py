# Verdict: holds (W7)
"""A majority of the disks is lost, and `kestrel recover` goes on without the last payments.

Promised (docs/receipts.md): a receipt "proves that a request had an outcome at a place in the final log", and "two
receipts with the same place are of one request". Promised (docs/integrating.md): a feed resumes from its cursor "on any
replica, with no gap and no repeat".
What happens: the receipt of a lost payment still verifies with the newest profile, and so does another for the very
same place. A feed cursor from before the recovery is refused, as it must be.
docs/runbooks.md only
tells people to remember a height.
"""

import json
import shutil
import sys

from cluster import Cluster

PAYEE, LOST = 2, (0, 1)
cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.ready(*LOST)


def verify(place):
    path = cluster.home / "receipt.json"
    path.write_text(json.dumps(place))
    return cluster.cli("verify", path)


def receipt(answer):
    return cluster.api(0, f"/v1/receipts/{answer['height']}/{answer['index']}", member=PAYEE)


void = {answer["height"]: receipt(answer) for answer in (cluster.pay(0, seq, 5_000_000) for seq in range(2, 14))}
cursor = cluster.api(0, "/v1/feed", member=PAYEE)["next"]
cluster.stop(*LOST)
for i in LOST:
    shutil.rmtree(cluster.data(i))
cluster.reboot(*LOST)
cluster.start(0, 1, 2)
cluster.recover()
print("paid in all, after the recovery:", 100_000_000 - cluster.balance(0))

answers = [cluster.pay(0, seq, 7) for seq in range(100, 120)]
twin = next(answer for answer in answers if answer["height"] in void)
verdicts = [verify(void[twin["height"]]), verify(receipt(twin))]
for code, said in verdicts:
    print(f"kestrel verify exits with {code}:", " ".join(said.split("\n")[:2]))
page = cluster.api(0, f"/v1/feed?cursor.height={cursor['height']}&cursor.index={cursor['index']}", member=PAYEE)
skipped = len(answers) - len(page["entries"]) if "entries" in page else 0
print(
    f"the old cursor {'is accepted, and skips' if 'entries' in page else 'is refused, so it skips'} "
    f"{skipped} of {len(answers)} new payments"
)
is_wrong = verdicts[0][0] == 0 or skipped > 0
print("BUG: what the recovery gave up is still taken for true" if is_wrong else "holds")
sys.exit(is_wrong)

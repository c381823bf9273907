# Verdict: holds (U6)
"""`kestrel hold confirm` guesses once the hold that its number confirmed is past retention.

Promised (docs/guarantees.md, promise 4): a retry is told the first attempt's outcome, and another operation under the
same number is told `conflict`.

What happens: a true repeat is told `conflict`, and a confirmation of all of a hold is told that the one of a part has
settled. Nothing shows which is which, so both must end as not known.
"""

import sys
import time

from cluster import PATIENCE_S, Cluster

LINK = {"transfers": [{"from": "201", "to": "202", "amount": "0", "reference": "x" * 64}] * 16}
cluster = Cluster(replicas=1, sets=["storage.snapshot_interval_blocks=20", "storage.retention_mib=1"]).found()


def hold(*words):
    return cluster.cli("hold", *words, member=1)[0]


def confirm(id, *options):
    return hold("confirm", id, *options, "--client", 9, "--seq", id)


def reserve(id):
    return hold("reserve", id, "--from", 101, "--to", 205, "--amount", 800, "--client", 8, "--seq", id)


assert (reserve(1), reserve(2)) == (0, 0)
for batch in range(260):
    requests = [{"seq": str(batch * 250 + n), "linked": LINK} for n in range(250)]
    cluster.api(0, "/v1/batches", {"client": "2", "requests": requests}, member=2)
cluster.raise_floor()
deadline = time.monotonic() + PATIENCE_S
while reserve(2) != 5:
    assert time.monotonic() < deadline, "the holds are still within retention"
    time.sleep(0.2)
assert (confirm(1), confirm(2, "--amount", 5)) == (0, 0)
assert hold("reserve", 1, "--from", 101, "--to", 205, "--amount", 50) == 0
codes = confirm(1), confirm(2), confirm(1, "--amount", 800)
is_wrong = codes != (5, 5, 0)
print(f"{'BUG' if is_wrong else 'OK'}: a repeat, another request and a repeat with its amount exit with {codes}")
sys.exit(is_wrong)

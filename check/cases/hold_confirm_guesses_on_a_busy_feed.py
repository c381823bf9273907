# Verdict: holds (U6)
"""`kestrel hold confirm` guesses once its search of the feed gives up, and its exit code is then wrong.

Promised (docs/guarantees.md, promise 4): a retry is told the first attempt's outcome, and another operation under the
same number is told `conflict`.

What happens: the member makes 1.2 million transfers while two holds are open, which takes the largest bank 20 seconds.
A true repeat is then told `conflict`, and a confirmation of all of a hold is told that the one of a part has settled.
"""

import sys

from cluster import Cluster

LINK = {"transfers": [{"from": "101", "to": "102", "amount": "0"}] * 16}
cluster = Cluster(replicas=1).found()


def reserve(hold, amount):
    assert cluster.cli("hold", "reserve", hold, "--from", 101, "--to", 205, "--amount", amount, member=1)[0] == 0


def confirm(hold, *options):
    return cluster.cli("hold", "confirm", hold, *options, "--client", 9, "--seq", hold, member=1)[0]


reserve(1, 800)
reserve(2, 800)
for batch in range(300):
    requests = [{"seq": str(batch * 250 + n), "linked": LINK} for n in range(250)]
    cluster.api(0, "/v1/batches", {"client": "2", "requests": requests})
assert (confirm(1), confirm(2, "--amount", 5)) == (0, 0)
reserve(1, 50)
repeat, other = confirm(1), confirm(2)
is_wrong = repeat == 4 or other == 0
print(f"{'BUG' if is_wrong else 'OK'}: a true repeat exits with {repeat}, and another request with {other}")
sys.exit(is_wrong)

# Verdict: holds (L4)
"""All replicas are down for three days. Then the operator follows the runbook, and later restores a backup of that age.

Promised (docs/guarantees.md): payments get a retryable error until the operator confirms the date, and are then dated
today. The blackout ages no hold. The restored cluster waits for a confirmation too.
"""

import functools
import json
import sys
import time

from cluster import Cluster

ALL, DAY = range(3), 86400


def day(days_ahead):
    return time.strftime("%F", time.gmtime(time.time() + days_ahead * DAY))


def age_s(payment):
    header = cluster.api(0, f"/v1/header?height={payment['height']}")["header"]
    return time.time() - int(header["time_us"]) / 1e6


cluster = Cluster(replicas=3)
cluster.start = functools.partial(cluster.start, skew_s=-3 * DAY)
cluster.found()
del cluster.start
hold = {"id": "7", "lifetime_ms": str(DAY * 1000), "transfer": {"from": "102", "to": "202", "amount": "1"}}
[answer] = cluster.api(0, "/v1/batches", {"client": "2", "requests": [{"seq": "1", "hold": hold}]})["answers"]
assert answer["verdict"] == "settled"
assert cluster.cli("backup", "--out", cluster.home / "backup")[0] == 0
cluster.stop(*ALL)
cluster.reboot(*ALL)

cluster.start(*ALL)
cluster.await_leader()
assert all(cluster.balance(i) == 100_000_000 for i in ALL), "reads go on"
assert not cluster.ready(0, seconds=1)
payment = {"client": "1", "seq": "1", "from": "101", "to": "205", "amount": "777"}
issue = {"client": "1", "requests": [{"seq": "1", "admin": {"issue": {"account": "101", "amount": "5"}}}]}
for refusal in (cluster.call(1, "/v1/transfers", payment, 1), cluster.call(2, "/v1/batches", issue, 0)):
    assert refusal.get("code") == "stalled" and "date is in doubt" in refusal["detail"], refusal
status = cluster.status()
assert status["health"] == "stalled" and "kestrel date confirm" in " ".join(status["advice"]), status
print(status["summary"], *status["advice"], cluster.cli("date", "show")[1], sep="\n")
shown = json.loads(cluster.cli("date", "show", "--json")[1])
assert not shown["is_known"] and round((int(shown["clocks_us"]) - int(shown["ledger_us"])) / 1e6 / DAY) == 3, shown

code, said = cluster.cli("date", "confirm", day(365))
assert code == 1 and "nothing was sent" in said, said
code, said = cluster.cli("date", "confirm", day(0))
assert code == 0 and cluster.ready(*ALL), said
ages_s = [age_s(cluster.pay(0, 1, 777))]
left_s = int(cluster.api(0, "/v1/holds/7")["expires_us"]) / 1e6 - time.time()
cluster.stop(*ALL)

new = cluster.home / "new"
restore = cluster.giving_up(f"restore {cluster.home}/backup --dir {new} --replicas 3 --base-port {cluster.port}")
code, said = cluster.cli(*restore.split())
assert code == 0, said
cluster.dir = new
cluster.start(*ALL)
for command in "bootstrap", "open":
    code, said = cluster.cli(command, "--dir", new)
    assert code == 0, said
cluster.await_leader()
assert not cluster.ready(0, seconds=1)
code, said = cluster.cli("date", "confirm", day(0), "--key", new / "keys/operator.key")
assert code == 0 and cluster.ready(*ALL), said
ages_s.append(age_s(cluster.pay(0, 1, 777)))

is_wrong = max(map(abs, ages_s)) > 60 or not DAY - 600 < left_s <= DAY
print(f"{'BUG' if is_wrong else 'holds'}: new payments are dated {ages_s} s ago, and the hold has {left_s:.0f} s left")
sys.exit(is_wrong)

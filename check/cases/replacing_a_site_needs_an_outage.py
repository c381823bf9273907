# Verdict: holds (roster)
"""Three replicas at new addresses could not join until each of the four others had restarted.

Those four are a bare majority, so nothing settled during each restart. This follows "Replacing a dead machine".
"""

import json

from cluster import PORT, Cluster

cluster = Cluster().found()


def run(*words: object) -> dict[str, str]:
    code, said = cluster.cli(*words, "--json")
    assert code == 0, said
    return dict(json.loads(said))


assert cluster.pay(3, 1, 10)["verdict"] == "settled"
cluster.stop(0, 1, 2)
profile = ("--profile", cluster.dir / "cluster.toml")
keys = [run("key", "new-replica", "--out", cluster.home / f"{i}.key")["public_key"] for i in range(3)]
machines = [f"127.0.0.1:{PORT + 3 * (7 + i)}={key}" for i, key in enumerate(keys)]
assert run("roster", "admit", *machines, *profile)["replicas"] == "7,8,9"
for i in range(3):
    (cluster.home / f"{i}.key").rename(cluster.dir / f"replica-{7 + i}/signing.key")
cluster.start(7, 8, 9)
run("roster", "change", "--promote", "7,8,9", "--drop", "0,1,2", "--timeout", 30, *profile)
print("The new replicas serve:", have_joined := cluster.ready(7, 8, 9, seconds=30))
assert cluster.pay(7, 2, 10)["verdict"] == "settled"
exit(not have_joined)

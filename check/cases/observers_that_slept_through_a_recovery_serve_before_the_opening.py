# Verdict: holds (found)
"""The best log of a recovery ends in the promotion of two observers. They are down, and start after the recovery.

Promised (`recover --help`): "the cluster serves only the operator until `kestrel open`".
What happens: they become a majority of the voters without ever closing, and take payments until somebody notices.
With --control they run during the recovery.
"""

import time
import tomllib

from desk import PATIENT
from known_kit import IS_CONTROL, Site, transfer, until, verdict

site = Site(replicas=3, sets=["tuning.election_timeout_ms=1000", "tuning.place_leader=false"])
for i in range(3):
    site.start(i, env={"LD_PRELOAD": site.library("slow_sync"), "SLOW_SYNC": str(site.home / f"slow-{i}")})
site.bootstrap()
for i in 7, 8:
    site.run(f"observer add --host 127.0.0.1 --port {site.port + 3 * i} {PATIENT}")
    site.start(i, sets=["tuning.election_timeout_ms=150"])
assert site.ready(7, 8)
until("a healthy cluster", lambda: site.status().get("health") == "healthy")
leader = site.leader()
lost = [i for i in range(3) if i != leader]
print(present := site.api(leader, "/v1/operator/roster", member=0))
founders = [
    {"replica": i, "votes": i == leader, "public_key": it["public_key"], "peer_address": "", "client_address": ""}
    for i, it in enumerate(tomllib.loads((site.dir / "cluster.toml").read_text())["replica"])
]
newcomers = [it | {"votes": True} for it in present["roster"]["replicas"] if it["replica"] >= 7]
roster = {"epoch": "1", "previous": present["hash"], "replicas": founders + newcomers}
for i in lost:
    (site.home / f"slow-{i}").touch()
change = {"client": "9", "requests": [{"seq": "1", "admin": {"set_roster": roster}}]}
answers = site.post_in_background(leader, change, 0, "/v1/batches")
time.sleep(0.7)
assert not answers, answers
site.stop(*lost)
site.empty(*lost)
site.start(*lost)
asleep = [] if IS_CONTROL else [7, 8]
site.stop(*asleep)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()} --without-observer 7,8 --timeout 20"
for _ in range(3):  # It asks to be run again if the log has grown since it looked.
    code, said = site.attempt(recover)
    if code == 0 or "have been told" in said:
        break
site.start(*asleep)
site.gained(201)
site.attempt(recover)
for seq in 1, 2, 3:
    time.sleep(1)
    print(site.call(7, "/v1/transfers", transfer(101, 201, 1, client=3, seq=seq), 1))
verdict((paid := site.gained(201)) and f"a member made {paid} payments before `kestrel open`")

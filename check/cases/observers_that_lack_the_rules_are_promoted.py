# Verdict: holds (found)
"""Three voters have been upgraded, and two observers still run 0.3.0. The operator's program activates rules 4, waits
for the answer, and then promotes those observers in place of two voters.

Promised (docs/guarantees.md, docs/roster.md): new voters must be ready, and able to run the rules. What happens: their
word from before the activation still counts. The promotion settles, both exit with 78, and the ledger stands still.
With --control the program first waits until they have exited, and the promotion is refused.
"""

import os
import re
import signal
import sys
import time

from cluster import KESTREL
from core_kit import admit
from disks_kit import CONTROL, Site, verdict, wait_for

site = Site(os.environ["KESTREL_PREVIOUS"], init=["--bearer-only"]).found()
admit(site, 7, 8)
site.program = KESTREL
for i in site.all:
    site.stop(i, how=signal.SIGTERM)
    site.start(i)
    assert site.ready(*site.running)
wait_for(lambda: site.run("roster", "show").count(" yes ") == 5, "all five are ready")
wait_for(lambda: site.run("rules", "show").count("2-5") == 3, "the voters can run rules 4")

now = site.api(0, "/v1/operator/roster", member=0)
keys = re.findall('public_key = "(.*)"', (site.dir / "cluster.toml").read_text())
founders = [
    {"replica": i, "votes": i == 0, "public_key": keys[i], "peer_address": "", "client_address": ""} for i in site.all
]
replicas = founders + [it | {"votes": True} for it in now["roster"]["replicas"]]
promotion = {"seq": "1", "admin": {"set_roster": {"epoch": "1", "previous": now["hash"], "replicas": replicas}}}
activation = {"seq": "2", "admin": {"activate_rules": {"rules": 4, "without": []}}}
if not CONTROL:
    for i in 7, 8:
        site.running[i].send_signal(signal.SIGSTOP)  # Otherwise they may exit first.
[activated] = site.api(0, "/v1/batches", {"client": "5", "requests": [activation]}, 0)["answers"]
assert activated["verdict"] == "settled", activated
if CONTROL:
    assert site.exits(7, 8, seconds=60) == [78, 78]
    time.sleep(3)
[promoted] = site.api(0, "/v1/batches", {"client": "5", "requests": [promotion]}, 0)["answers"]
if not CONTROL:
    for i in 7, 8:
        site.running[i].send_signal(signal.SIGCONT)
    # A busy machine may take so long between the two requests that the leader misses the observers.
    if promoted["verdict"] != "settled" and sys.argv.count("--again") < 5:
        site.end()
        os.execv(sys.executable, [sys.executable, __file__, *sys.argv[1:], "--again"])
print(promoted, f"The observers' exit codes: {site.exits(7, 8)}. {site.status().get('summary')}")
verdict(promoted["verdict"] == "settled" and "most voters are now replicas that cannot run the rules in force")

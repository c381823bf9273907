# Verdict: holds (upgrade)
"""Three voters have been upgraded, and two observers still run 0.3.0. The operator promotes those in place of two
voters, and then activates rules 4, naming nobody. Both requests fall into one block.

Promised (docs/guarantees.md): new rules start only if all voters that are not named can run them. What happens: the
activation is judged by the voters whose epoch that block ends. It settles, two of the three new voters exit with 78,
and the ledger stands still with no way back. With --control the requests are in two blocks, and the second is refused.
"""

import os
import re
import signal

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
answers = []
for requests in [[promotion], [activation]] if CONTROL else [[promotion, activation]]:
    assert site.ready(0)
    answers += site.api(0, "/v1/batches", {"client": "5", "requests": requests}, 0)["answers"]
print(answers)
assert answers[0]["verdict"] == "settled"
codes = site.exits(7, 8)
print(f"The new voters' exit codes: {codes}. {site.status().get('summary')}")
verdict(answers[1]["verdict"] == "settled" and "rules 4 were activated although most voters cannot run them")

# Verdict: holds (K20)
"""A ledger of rules 2 is upgraded from 0.3.0. The block that would end those rules is stored, and the power fails
before it is executed. The operator rolls back, and later upgrades again. A slow executor widens that moment.

Promised (docs/versions.md): stored data opens in every later build, and a rollback works until new rules are in force.
0.3.0 certifies that block without the change of rules. A start, an archiver and an audit must all execute that history.
With --control the first upgrade is left out.
"""

import itertools

from cluster import KESTREL
from disks_kit import OPENING, verdict, wait_for
from operator_kit import Archiver
from rollback_kit import found, upgrade_and_roll_back

site, seqs = found(), itertools.count(3)
upgrade_and_roll_back(site)
site.program = KESTREL
site.start(0)
if not site.ready(0):
    verdict(f"the upgraded replica exits with {site.exits(0)}: {site.last_words(0)[:60]}")


def pay():
    answer = site.pay(0, next(seqs), 1)
    assert answer["verdict"] == "settled", answer
    return site.api(0, f"/v1/header?height={answer['height']}")["header"]


wait_for(lambda: pay()["rules"] == 3, "rules 2 have ended")
site.stop(0)
site.start(0)
assert site.ready(0), site.last_words(0)
archiver = Archiver(site, f"--to {site.home}/archive --flush-ms 100")
archiver.reach("executed_height", pay()["height"])
assert not archiver.report()["alarms"], archiver.report()
site.run("audit", site.home / "archive")
assert site.balance(0) == OPENING - (next(seqs) - 1)
verdict("")

# Verdict: holds (upgrade)
"""A cluster of release 0.2.0 is stopped, and started with this release. Then a backup that 0.2.0 took is restored.

Each time, every payment must keep its place and be paid once, and the ledger must reach the newest rules.
"""

import json
import os
import signal
import uuid

from cluster import KESTREL
from disks_kit import OPENING, Site, transfer, wait_for

site = Site(os.environ["KESTREL_0_2"], init=["--bearer-only"]).found()
names = [{"seq": str(seq)} for seq in range(1, 11)] + [{"payment_id": str(uuid.uuid4())} for _ in range(10)]
batch = {"client": "9", "requests": [name | {"transfer": transfer(101, 905, 1)} for name in names]}


def pay():
    answers = site.api(0, "/v1/batches", batch)["answers"]
    assert all(it["verdict"] == "settled" for it in answers), answers
    assert [site.balance(i) for i in site.all] == [OPENING - len(names)] * 3
    return [(it["height"], it["index"]) for it in answers]


def shown():
    return json.loads(site.run("rules", "show", "--json"))


def check():
    assert pay() == places
    wait_for(lambda: all(shown()["supported_rules"]), "every replica has said which rules it can run")
    site.run("rules", "activate", 5)
    assert shown()["rules"] == 5
    assert pay() == places


places = pay()
site.run("backup", "--out", site.home / "backup")
site.stop(*site.all, how=signal.SIGTERM)
site.program = KESTREL
site.start(*site.all)
assert site.ready(*site.all)
check()

site.restore(site.home / "backup")
site.found(is_restored=True)
check()
print("holds")

# Verdict: fails (upgrade)
"""A ledger of rules 2 is upgraded from 0.3.0. The block that would end those rules is stored, and the power fails
before it is executed. The operator rolls back, and later upgrades again. A slow executor widens that moment.

Promised (docs/versions.md): stored data opens in every later build, and a rollback works until new rules are in force.
What happens: 0.3.0 certifies that block without the change of rules, and this release cannot execute that history.
With --control the first upgrade is left out.
"""

import contextlib
import os
import threading
import time

import cluster
from cluster import KESTREL, PATIENCE_S
from disks_kit import CONTROL, Site, transfer, verdict, wait_for
from operator_kit import comes_true, metric

PREVIOUS, STUCK = os.environ["KESTREL_PREVIOUS"], ["execution.slowdown_ns=3600000000000"]
cluster.RULES = "2"
site = Site(PREVIOUS, replicas=1, init=["--bearer-only"]).found()


def has_logged(text):
    return any(text.encode() in it.read_bytes() for it in site.data(0).glob("log-*"))


def ordered():
    with contextlib.suppress(OSError, TypeError):  # It has yet to start, or to report.
        return metric(site, 'height{stage="ordered"}')
    return 0


def pay_slowly():
    with contextlib.suppress(Exception):
        site.api(0, "/v1/transfers", transfer(101, 201, 1, "never-executed") | {"client": "1", "seq": "1"})


site.stop(0)
site.start(0, sets=STUCK)
assert site.ready(0)
threading.Thread(target=pay_slowly, daemon=True).start()
wait_for(lambda: has_logged("never-executed"), "the payment is stored")
before = ordered()
site.stop(0)

if not CONTROL:
    site.start(0, sets=STUCK, program=KESTREL)
    # A new leader orders three blocks, of which the later ones show what its release can run.
    comes_true(lambda: ordered() >= before + 3, PATIENCE_S)
    time.sleep(2)
    site.stop(0)

site.start(0)
assert site.ready(0) and site.pay(0, 2, 1)["verdict"] == "settled"
site.stop(0)
site.start(0, program=KESTREL)
verdict(not site.ready(0) and f"the upgraded replica exits with {site.exits(0)}: {site.last_words(0)[:60]}")

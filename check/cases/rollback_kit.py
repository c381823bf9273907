"""Makes a history in which 0.3.0 has certified a block that would have ended rules 2."""

import contextlib
import os
import threading
import time

import cluster
from cluster import KESTREL, PATIENCE_S
from disks_kit import CONTROL, Site, transfer, wait_for
from operator_kit import comes_true, metric

PREVIOUS, STUCK = os.environ["KESTREL_PREVIOUS"], ["execution.slowdown_ns=3600000000000"]


def found() -> Site:
    cluster.RULES = "2"
    return Site(PREVIOUS, replicas=1, init=["--bearer-only"]).found()


def upgrade_and_roll_back(site: Site) -> None:
    """Pays 2 in all, and leaves the voter stopped. With --control it is never upgraded."""

    def has_logged(text: str) -> bool:
        return any(text.encode() in it.read_bytes() for it in site.data(0).glob("log-*"))

    def ordered() -> float:
        with contextlib.suppress(OSError, TypeError):  # It has yet to start, or to report.
            return metric(site, 'height{stage="ordered"}')
        return 0

    def pay_slowly() -> None:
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

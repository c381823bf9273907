# Verdict: fails (rules)
"""A logbook with over 1,024 gaps pays at a replica of 0.2.0, as during an upgrade or after a rollback.

P25: `too old` is said only below the floor. That replica ignores `below`, so the logbook sends a `since` of 0, and a
new name is too old. The logbook of 0.2.0 pays it. With --control the replica is upgraded first.
"""

import contextlib
import os
import time

from cluster import KESTREL
from disks_kit import CONTROL, Site, verdict
from kestrel import Client, Decision, Logbook, Profile, Transfer, Unknown

site = Site(os.environ["KESTREL_0_2"], 1, signed=True, init=["--bearer-only"]).found()
invoices = [(f"invoice-{nth}", Transfer(101, 201, 1)) for nth in range(2200)]


@contextlib.contextmanager
def opened(deadline_s=60):
    with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s) as bank:
        with Logbook(bank, 7, site.home / "logbook") as logbook:
            yield logbook


# With a logbook of 0.2.0, an outage leaves every name in the file. Only half are then paid.
with opened(5) as logbook, contextlib.suppress(Unknown):
    logbook._enter(invoices)
    logbook._check()
    site.stop(0)
    logbook.submit_many(invoices)
site.start(0, program=KESTREL if CONTROL else site.program)
assert site.ready(0)
with opened() as logbook:
    assert all(isinstance(it, Decision) for it in logbook.submit_many(invoices[::2]))
    site.raise_floor(site.pay_by_id(1, member=2)["answers"][0]["height"])
    time.sleep(3)
    [end] = logbook.submit_many([("new", Transfer(101, 201, 1))])
verdict(not isinstance(end, Decision) and f"a name that was never sent is {end!r}")

# Verdict: holds (core)
# Verdict under rules 4: holds (core)
"""All replicas are down for three days, and come back. Before it confirms the date, which lets payments in again, the
operator's program suspends a member. It sends its commands through a logbook, and the ledger requires signatures.

Promised (docs/guarantees.md, "The date"): "A replica that cannot tell the date ... still serves reads, and the
operator's commands that move no money." Under rules 5 the logbook gives the command an id, which is dated by the
program's right clock and must not be mistimed for that. With --control the outage is short.
"""

import functools

from google.protobuf.json_format import ParseDict
from kestrel import Client, KestrelError, Logbook, Profile
from kestrel.v1 import operation_pb2
from known_kit import IS_CONTROL, Site, until, verdict

ALL, DAY = range(3), 86_400
site = Site(replicas=3, accounts=1, signed=True, init=["--approvals", "0"])
site.start = functools.partial(site.start, skew_s=0 if IS_CONTROL else -3 * DAY)
site.open()
del site.start
site.ask("account freeze 901")
site.stop(*ALL)
site.reboot(*ALL)
site.start(*ALL)
site.await_leader()
until("the date's standing", lambda: site.ask("date show")["is_known"] == IS_CONTROL)
site.ask("account freeze 801")  # The command line's numbered command is served.

with Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60) as operator:
    suspend = ParseDict({"set_limits": {"member": 1, "suspended": True}}, operation_pb2.Admin())
    try:
        end = Logbook(operator, 7, "commands").submit("incident", suspend)
    except KestrelError as error:
        end = error
print(repr(end))
verdict(isinstance(end, KestrelError) and f"the operator's suspension is not served: {end}")

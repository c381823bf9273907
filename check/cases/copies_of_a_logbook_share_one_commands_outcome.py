# Verdict: holds (known)
"""A standby's logbook passes its check, and its disk is slow to sync the new name. Meanwhile the active copy sends an
equal command, which suspends a member, and the member is resumed.

Promised (docs/sequence-numbers.md): a logbook "refuses to go on ... if the ledger has recorded a payment that the file
lacks". What happens: the standby's suspension passes for a repeat. It is told settled, and the member goes on paying.
With --control the active copy acts before the standby's check.
"""

import contextlib
import os
import shutil

from google.protobuf.json_format import ParseDict
from kestrel import Client, Logbook, LogbookError, Profile
from kestrel.v1 import operation_pb2
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=1).open()
clients = [Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60) for _ in range(2)]
suspend = ParseDict({"set_limits": {"member": 1, "suspended": True}}, operation_pb2.Admin())
active = Logbook(clients[0], 7, "active")
standby = Logbook(clients[1], 7, shutil.copy("active", "standby"))
sync = os.fsync


def first_incident():
    assert active.submit("first-incident", suspend).settled
    site.ask("member resume 1")
    until("the member to pay again", lambda: site.pay(0, 1, 1).get("verdict") == "settled")


def slow_sync(file):
    os.fsync = sync
    first_incident()
    sync(file)


if IS_CONTROL:
    first_incident()
else:
    os.fsync = slow_sync
try:
    print(decision := standby.submit("second-incident", suspend))
except LogbookError as error:
    print(error)
    standby.close()
    with contextlib.suppress(LogbookError), Logbook(clients[1], 7, "standby") as reopened:
        verdict(f"after a restart, the standby is told {reopened.submit('second-incident', suspend)}")
    verdict()
assert os.fsync is sync, "the standby synced nothing"
has_paid = site.pay(0, 2, 777).get("verdict") == "settled"
verdict(decision.settled and has_paid and "a suspension was told settled, and the member has paid since")

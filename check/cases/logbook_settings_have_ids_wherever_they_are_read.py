# Verdict: holds (K12)
"""The operator sends every command that can recur through a logbook, which gives each an id. A standby's copy of the
file has written an equal command under another name, and has crashed before sending it.

Promised (docs/sequence-numbers.md): a repeat gets the first outcome, and a copy is never told of another's command. The
commands must also take effect, and pass through receipts, feeds, the export and an audit, as they do with no id.
"""

import contextlib
import shutil
from unittest import mock

from desk import PATIENT
from google.protobuf.json_format import ParseDict
from kestrel import Administered, Client, Logbook, LogbookError, Profile
from kestrel.logbook import RECURRING_COMMANDS
from kestrel.v1.operation_pb2 import Admin
from known_kit import Site, until, verdict

FIELDS = {
    "set_frozen": {"account": 301, "frozen": True},
    "set_blocked": {"account": 401, "debits": True},
    "set_overdraft": {"account": 501, "limit": 5},
    "set_debit_cap": {"member": 5, "currency": "EUR", "cap": 5},
    "set_offer_limit": {"member": 5, "offers_max": 5},
    "set_policy": {},
    "set_settlement_model": {"currency": "EUR", "model": "SETTLEMENT_MODEL_PREFUNDED"},
    "set_bic": {"member": 5, "bic": "GAMMGB2LXXX"},
    "set_presence": {"member": 6, "signed_off": True},
    "release_holds": {"member": 2},
    "set_limits": {"member": 1, "suspended": True},
}
assert FIELDS.keys() == RECURRING_COMMANDS
commands = [(name, ParseDict({name: fields}, Admin())) for name, fields in FIELDS.items()]
site = Site(replicas=1).open()
site.run(f"hold reserve 1 --from 201 --to 101 --amount 5 --lifetime-ms 3600000 {PATIENT}", 2)
operator = Client(Profile.load(site.dir / "cluster.toml"), site.key(0).read_text(), deadline_s=60)

active = Logbook(operator, 7, "active")
with Logbook(operator, 7, shutil.copy("active", "standby")) as standby:
    with mock.patch.object(operator, "_send", side_effect=InterruptedError), contextlib.suppress(InterruptedError):
        standby.submit("another-incident", commands[0][1])
first = active.submit_many(commands)
active.close()
print(*first, sep="\n")
assert all(it.settled for it in first)

site.stop(0)
site.start(0)
assert site.ready(0)
with Logbook(operator, 7, "active") as reopened:
    assert reopened.submit_many(commands) == first
for seq, end in enumerate(first, 1):
    assert operator.status(7, seq).payment_id
    assert isinstance(operator.receipt(end.place).fact, Administered)
until("the suspension", lambda: site.pay(0, 1, 1).get("verdict") != "settled")
for line in "feed", "export", "backup --out backup", "audit backup":
    site.run(line)

with contextlib.suppress(LogbookError), Logbook(operator, 7, "standby") as standby:
    verdict(f"the standby is told {standby.submit('another-incident', commands[0][1])}")
verdict()

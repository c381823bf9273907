# Verdict: holds (reconciled)
"""A bank's JSON, message and CSV are refused for a lack of funds, and a disaster loses that. The ledger is recovered 30
hours later, so the operator has to confirm the date. The same bytes are then sent again, as after any crash.

Promised (docs/timelines.md): an instruction that is older than the recovery and not recorded is a conflict, until it is
sent with after-recovery. With --control the outage takes 20 hours. With --restore a backup is restored instead.
"""

import os
import shutil
import sys
import time
from datetime import UTC, datetime, timedelta

from after_recovery_kit import post
from files_kit import CONTROL, Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub, payment

RESTORES, OUTAGE = "--restore" in sys.argv, timedelta(hours=20 if CONTROL else 30)
office = Office(replicas=3).open()
office.api(2, f"/v1/accounts/101?token={office.next_height()}")
RESTORES and office.run("backup --out saved")
office.stop(2)


def move_clocks(lead: timedelta) -> datetime:
    os.environ |= {"LD_PRELOAD": office.library("skew"), "SKEW_S": str(int(lead.total_seconds()))}
    return datetime.now(UTC) + lead


# The last ten minutes before the disaster are lost.
office.stop(0, 1)
made = move_clocks(timedelta(minutes=10)).isoformat()
office.start(0, 1)
assert office.ready(0, 1)
amount = "1000000.01"
instruction = payment("transfer", "J-1", amount, 101, 201, instructed=made)
ids = tag("EndToEndId", "E") + tag("TxId", "T")
message = redated(pacs_008("M", [interbank(ids, amount, 101, 1, 201, 2)]), made)


def send_all() -> list[str | int]:
    hub = Hub(office, 1)
    ends = [post(hub, instruction)[1], post(hub, message, "settle=true&format=json")[1]]
    hub.kill()
    return [*ends, office.send("a.csv", f"from,to,amount\n101,201,{amount}\n", 1, f"--created {made}")[0]]


assert send_all() == ["refused", "refused", 3]
office.stop(0, 1)
for replica in (0, 1, 2) if RESTORES else (0, 1):
    shutil.rmtree(office.data(replica))
office.reboot(0, 1, 2)
today = move_clocks(OUTAGE)
if RESTORES:
    office.run(office.giving_up(f"restore saved --dir new --replicas 3 --base-port {office.port}"))
    office.dir = office.home / "new"
    shutil.copy(office.dir / "keys/operator.key", office.keys)
    office.directory()
office.start(0, 1, 2)
office.run(f"bootstrap --dir {office.dir}") if RESTORES else office.recover(stay_closed=True)
office.await_leader()
time.sleep(1)
office.run("date show")
office.run(f"date confirm {today:%Y-%m-%dT%H:%M:%SZ}")
office.run(f"open --dir {office.dir}")
assert office.ready(0, 1, 2)
for account in range(102, 106):
    office.ask(f"transfer --from {account} --to 101 --amount 100000000", 1)
ends = send_all()
verdict((paid := office.gained(201)) and f"{paid} cents that were refused before the recovery have settled: {ends}")

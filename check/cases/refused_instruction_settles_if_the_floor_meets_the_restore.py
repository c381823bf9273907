# Verdict: holds (reconciled)
"""A bank's message and CSV are refused for a lack of funds after the last backup. That backup is restored, the
operator raises the floor to the last of the new blocks that keep the backup's date, and the same bytes are sent again.

Promised (docs/timelines.md): an instruction that is older than the recovery and not recorded is a conflict, until it is
sent with after-recovery. With --control the floor stays.
"""

import re
import shutil
import time

from files_kit import CONTROL, Office, interbank, now, pacs_008, redated, tag, verdict
from hub_kit import Hub

office = Office(replicas=1).open()
office.next_height()
office.run("backup --out saved")
time.sleep(1)
amount, created = "1000000.01", now()
message = redated(pacs_008("M", [interbank(tag("EndToEndId", "E") + tag("TxId", "T"), amount, 101, 1, 201, 2)]))


def send_both() -> tuple[str, int]:
    status = (hub := Hub(office, 1)).post(message, "settle=true&format=json")[1]
    hub.kill()
    return status, office.send("a.csv", f"from,to,amount\n101,201,{amount}\n", 1, f"--created {created}")[0]


assert send_both() == ("refused", 3)
office.stop(0)
shutil.rmtree(office.data(0))
restore = f"restore saved --dir new --replicas 1 --base-port {office.port}"
kept = int(re.search(r"stood at height (\d+)", office.run(office.giving_up(restore)))[1])
office.dir = office.home / "new"
shutil.copy(office.dir / "keys/operator.key", office.keys)
office.directory()
office.found(is_restored=True)


def date_of(height: int) -> int:
    return int(office.api(0, f"/v1/header?height={height}")["header"]["time_us"])


office.next_height()
floor = max(it for it in range(kept, office.newest_height()) if date_of(it) - date_of(kept) < 10_000)
CONTROL or office.raise_floor(floor)
for account in 102, 103:
    office.ask(f"transfer --from {account} --to 101 --amount 100000000", 1)
ends = send_both()
verdict((paid := office.gained(201)) and f"{paid} cents that were refused before the restore have settled: {ends}")

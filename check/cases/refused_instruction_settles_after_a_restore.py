# Verdict: holds (reconciled)
"""A bank's JSON, message and CSV are refused for a lack of funds after the last backup, and it replaces them. The
backup is restored, and the same bytes are sent again, as after any crash.

Promised (docs/timelines.md): an instruction that is older than the recovery and not recorded is a conflict, until it is
sent with after-recovery. With --control the backup is taken after the refusals.
"""

import shutil
import time

from files_kit import CONTROL, Office, interbank, now, pacs_008, redated, tag, verdict
from hub_kit import Hub, payment

office = Office(replicas=1).open()
hub = Hub(office, 1)
office.run("transfer --from 101 --to 201 --amount 100", 1)
time.sleep(1)
CONTROL or office.run("backup --out saved")
time.sleep(3)
amount, created = "1000000.00", now()
instruction = payment("transfer", "J-1", amount, 101, 201)
message = redated(pacs_008("M", [interbank(tag("EndToEndId", "E") + tag("TxId", "T"), amount, 101, 1, 201, 2)]))


def send_all():
    hub.post(instruction), hub.post(message, "settle=true&format=json")
    office.send("a.csv", f"from,to,amount\n101,201,{amount}\n", 1, f"--created {created}")


send_all()
office.run("transfer --from 102 --to 201 --amount 5", 1)
cursor = Hub(office, 2).events()[-1][2]
assert office.gained(201) == 105
CONTROL and office.run("backup --out saved")
hub.kill()
office.stop(0)
shutil.rmtree(office.data(0))
time.sleep(3)
office.run(office.giving_up(f"restore saved --dir new --replicas 1 --base-port {office.port}"))
old, office.dir = office.dir, office.home / "new"
office.directory()
office.found(is_restored=True)
for account in range(102, 106):
    office.run(f"transfer --from {account} --to 101 --amount 99999000", 1)


def balance():
    return int(office.ask("balance 201", 2)["account"]["balance"])


before, hub = balance(), Hub(office, 1)
send_all()
with Hub(office, 2).open(f"follow=false&cursor={cursor}") as answer:
    print(answer.status, answer.read()[:400])
paid = balance() - before
verdict(paid and f"{paid} cents that were refused before the restore have settled after it")

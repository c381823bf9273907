# Verdict: holds (P80 P84 P152)
"""Under the default policy, four disks are lost that alone held an acceptance, a return, a funding and a close.

After an approved recovery all that was kept must stand, and all that was lost must take effect once when it is sent
again. The same must hold in a cluster that is restored from a backup of the recovered one.
"""

import re
import shutil
import time
import uuid
from pathlib import Path

from cluster import PATIENCE_S
from desk import PATIENT, Desk, place

LOST, KEPT = (0, 1, 2, 3), (4, 5, 6)
desk = Desk(signed=True).open()
run, ask = desk.run, desk.ask
paid, offered = uuid.uuid4(), uuid.uuid4()
kept = ask(payment := f"transfer --from 101 --to 201 --amount 1000 --id {paid}", 1)
ask(f"return {paid} --amount 600 --reason FOCR", 2)
ask(f"offer make --from 101 --to 202 --amount 70 --lifetime-ms 3600000 --id {offered}", 1)
ask("hold reserve 1 --from 101 --to 203 --amount 40 --lifetime-ms 3600000", 1)
desk.order(early_funding := "account issue 301 --amount 50 --reference in-1")
for i in KEPT:
    desk.balance(i)
desk.stop(*KEPT)

late_funding = "account issue 302 --amount 9 --reference in-2"
late = [(f"offer accept {offered} --payer 1", 2), (f"return {paid} --amount 300 --reason FOCR --id {uuid.uuid4()}", 2)]
ask(void_order := f"order submit {desk.approved(f'{late_funding} {PATIENT}')}")
lost = [ask(*it) for it in late][-1]
Path("lost.json").write_text(run(f"receipt --json {place(lost)} {PATIENT}", 2))
ask("day close 2020-01-01")
desk.stop(*LOST)
for i in LOST:
    desk.data(i).rename(f"disk-{i}")
desk.start(*LOST, *KEPT)

recover, deadline = f"recover --dir {desk.dir}", time.time() + PATIENCE_S
order = desk.approved(recover)
while not (found := re.search(r"--continue-from \d+", desk.attempt(f"{recover} --order {order}")[1])):
    assert time.time() < deadline
    time.sleep(0.5)
run(f"{recover} {found[0]}", exits=1)
run(f"{recover} --propose lone")
run(f"order approve lone --key {desk.dir}/approvers/approver-2.key")
run(f"{recover} {found[0]} --order lone", exits=1)
run(f"{recover} {found[0]} --order {order}")
run(f"open --dir {desk.dir} --timeout 5", exits=1)
assert desk.attempt("transfer --from 101 --to 204 --amount 1 --deadline-ms 1000", 1)[0] != 0
run(f"open --dir {desk.dir} --order {order}")

desk.stop(0)
shutil.rmtree(desk.data(0))
Path("disk-0").rename(desk.data(0))
desk.start(0)
assert not desk.ready(0, seconds=3)
run("verify lost.json", exits=1)
assert desk.attempt(f"{void_order} {PATIENT}")[0] != 0
assert ask(f"{late[1][0]} --timeline {lost['timeline']}", 2, exits=5)["verdict"] == "recovered"
assert [desk.gained(it) for it in (201, 202, 204, 301, 302)] == [400, 0, 0, 50, 0]
ask("day close 2020-01-01")


def send_everything_again() -> None:
    assert place(ask(payment, 1)) == place(kept)
    for it in late:
        ask(*it)
    for funding in early_funding, late_funding:
        desk.order(funding)
    ask(f"return {paid} --amount 101 --reason FOCR", 2, exits=3)
    ask("day close 2020-01-01", exits=3)
    assert [desk.gained(it) for it in (201, 202, 203, 301, 302)] == [100, 70, 0, 50, 9]


send_everything_again()
run("backup --out backup")
restore = desk.giving_up(f"restore backup --dir new --base-port {desk.port + 30}")
run(restore, exits=1)
run(f"{restore} --order {desk.approved(restore)}")
desk.stop(*desk.running)
shutil.copytree(desk.dir / "approvers", "new/approvers")
shutil.copytree(desk.data(1), "new/replica-1/data")
for member in 1, 2:
    shutil.copy(desk.key(member), "new/keys")
desk.dir, desk.keys, desk.port = desk.home / "new", desk.home / "new/keys", desk.port + 30
desk.reboot(*LOST, *KEPT)
desk.start(1)
assert desk.exits(1, seconds=PATIENCE_S) == [78]
shutil.rmtree(desk.data(1))
desk.start(*LOST, *KEPT)
run("bootstrap --dir new")
run(f"open --dir new --order {desk.approved('open --dir new')}")
send_everything_again()
ask("hold confirm 1", 1)
assert desk.gained(203) == 40
print("Everything was paid once.")

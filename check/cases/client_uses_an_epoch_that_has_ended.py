# Verdict: holds (core)
"""One voter rotates its key, which closes an epoch. All three then start on copies of their disks from before that.

No replica can know, but the clients' profile holds the handover. What happens: they read an old balance there, and
pay on a fork. With --control the copies are from after the rotation, and the clients must be served.
"""

import shutil

from core_kit import IS_CONTROL, change, new_key, verdict
from desk import Desk
from kestrel import Client, Profile, Unknown

VOTERS = (0, 1, 2)
desk = Desk(replicas=3).open()
key = new_key(desk, "next")


def restart_after(step):
    desk.stop(*VOTERS)
    for i in VOTERS:
        step(i, desk.dir / f"replica-{i}")
    desk.start(*VOTERS)
    assert desk.ready(*VOTERS)


def go_back(i, home):
    desk.reboot(i)
    shutil.rmtree(home)
    shutil.move(f"new-{i}" if IS_CONTROL else f"old-{i}", home)


shutil.move("next.key", desk.dir / "replica-2/next-signing.key")
restart_after(lambda i, home: shutil.copytree(home, f"old-{i}"))
change(desk, "--rotate", f"2={key}")
desk.ask("transfer --from 101 --to 205 --amount 700", 1)
restart_after(lambda i, home: shutil.copytree(home, f"new-{i}"))
restart_after(go_back)

seconds = 60 if IS_CONTROL else 5
served = [
    line
    for line in ("balance 101", "transfer --from 101 --to 205 --amount 1 --client 9 --seq 1")
    if desk.attempt(f"{line} --deadline-ms {seconds * 1000}", 1)[0] == 0
]
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), seconds) as client:
    try:
        served.append(f"Python's {client.balance(101)}")
    except Unknown as error:
        print(error)
assert len(served) == 3 or not IS_CONTROL, served
verdict(served and not IS_CONTROL and f"an epoch that has ended served {served}")

"""The only voter rotates its key, which closes an epoch. It then starts on a copy of its disk from before that.

No replica can know, but the clients' profile holds the handover. What happens: they read an old balance there, and
pay on a fork. With --control the copy is from after the rotation, and the clients must be served.
"""

import shutil

from core_kit import IS_CONTROL, change, new_key, verdict
from desk import Desk

from kestrel import Client, Profile, Unknown

desk = Desk(replicas=1).open()
home, key = desk.dir / "replica-0", new_key(desk, "next")


def restart_after(step):
    desk.stop(0)
    step()
    desk.start(0)
    assert desk.ready(0)


def go_back():
    desk.reboot(0)
    shutil.rmtree(home)
    shutil.move("new" if IS_CONTROL else "old", home)


shutil.move("next.key", home / "next-signing.key")
restart_after(lambda: shutil.copytree(home, "old"))
change(desk, "--rotate", f"0={key}")
desk.ask("transfer --from 101 --to 205 --amount 700", 1)
restart_after(lambda: shutil.copytree(home, "new"))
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

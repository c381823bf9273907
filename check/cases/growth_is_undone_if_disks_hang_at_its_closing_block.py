# Verdict: holds (found)
"""Five voters grow to seven, and release two whose disks hang from the closing block on, until a power cut.

The seven acknowledge payments, although only three of the five have stored the closing block.
What happened: with three old disks, five serve as epoch 0, show an old balance and acknowledge a payment that is lost.
With --control no disk hangs.
"""

import shutil

from core_kit import admit, await_healthy
from known_kit import IS_CONTROL, Site, verdict

KEPT, RELEASED, NEW = (0, 1, 2), (3, 4), (7, 8, 9, 10)
site = Site(replicas=5).open()
hang = site.home / "hang"
site.stop(*RELEASED)
in_roster = f"127.0.0.1:{site.client_port(7)}"
site.start(*RELEASED, env={"LD_PRELOAD": site.shim("hang_at_text"), "HANG_FILE": str(hang), "HANG_TEXT": in_roster})
admit(site, *NEW)
for i in KEPT:
    await_healthy(site, range(5))
    with site.paused(i):
        shutil.copytree(site.dir / f"replica-{i}", f"copy-{i}")
assert site.ready(*site.running)
await_healthy(site, range(5))
if not IS_CONTROL:
    hang.touch()
assert site.pay(0, 1, 1)["verdict"] == "settled"
site.run("roster change --promote 7,8,9,10 --release 3,4 --timeout 60 --deadline-ms 60000")
assert site.pay(0, 2, 700)["verdict"] == "settled"
acknowledged = site.balance(7)
assert site.ready(*KEPT, *NEW)
print(site.status()["summary"])

site.stop(*site.running)
site.reboot(*KEPT, *RELEASED, *NEW)
for i in KEPT:
    shutil.rmtree(site.dir / f"replica-{i}")
    shutil.move(f"copy-{i}", site.dir / f"replica-{i}")
for i in RELEASED:  # The command wrote this into the operator's directory, which no real machine would share.
    (site.dir / f"replica-{i}/handovers").unlink(missing_ok=True)
site.start(*KEPT, *RELEASED)
if not site.ready(*KEPT, seconds=20):  # To stall is right, until the newcomers are back.
    site.start(*NEW)
    assert site.ready(*KEPT, *NEW), site.status()
    verdict(any(site.balance(i) != acknowledged for i in (*KEPT, *NEW)) and "an acknowledged payment is lost")
shown, answer = site.balance(0), site.pay(0, 3, 50_000)
print(f"Acknowledged: a balance of {acknowledged}. Replica 0 shows {shown}, and answers a payment with {answer}.")

site.stop(*site.running)
site.empty(*KEPT)
site.start(*KEPT, *NEW)
assert site.ready(*NEW), site.status()
verdict(
    shown != acknowledged and "a read misses an acknowledged payment",
    answer.get("verdict") == "settled" and site.balance(7) == acknowledged and "an acknowledged payment is lost",
)

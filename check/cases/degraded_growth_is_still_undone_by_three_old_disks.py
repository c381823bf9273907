# Verdict: holds (found)
"""Five voters grow to seven, and release two whose disks hang until a power cut.

`roster change` exits with 0 and the seven acknowledge payments. Only the status says that the growth can be undone.
What happens: with three old disks, five serve as epoch 0, show an old balance and acknowledge a payment that is lost.
With --control no disk hangs.
"""

import shutil
import time

from core_kit import admit, await_healthy
from known_kit import IS_CONTROL, Site, verdict

KEPT, RELEASED, NEW = (0, 1, 2), (3, 4), (7, 8, 9, 10)
site = Site(replicas=5).open()
hang = site.home / "hang"
site.stop(*RELEASED)
site.start(*RELEASED, env={"LD_PRELOAD": site.library("slow_sync"), "SLOW_SYNC": str(hang)})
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
if site.attempt("roster change --promote 7,8,9,10 --release 3,4 --timeout 60")[0]:
    verdict()  # To refuse is right.
assert site.pay(0, 2, 700)["verdict"] == "settled"
acknowledged = site.balance(7)
assert site.ready(*KEPT, *NEW)
time.sleep(3)
print(site.status()["summary"])

site.stop(*site.running)
site.reboot(*KEPT, *RELEASED, *NEW)
for i in KEPT:
    shutil.rmtree(site.dir / f"replica-{i}")
    shutil.move(f"copy-{i}", site.dir / f"replica-{i}")
for i in RELEASED:  # The command wrote this into the operator's directory, which no real machine would share.
    (site.dir / f"replica-{i}/handovers").unlink(missing_ok=True)
site.start(*KEPT, *RELEASED)
if not site.ready(*KEPT, seconds=20):
    verdict()  # To stall is right.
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

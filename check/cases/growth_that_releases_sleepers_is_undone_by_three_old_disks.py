# Verdict: holds (guards)
"""Five voters grow to seven while two are paused, and the same change releases those. After a power cut, three of the
seven start on copies of their disks from before the growth. The released two then wake up.

docs/guarantees.md: three disks that go back cost only time. `check_awake` counts a sleeper as an old disk only if the
growth keeps every voter. What happens: the five serve as epoch 0, show an old balance, and acknowledge a payment that
the seven never hold. With --control the two run during the growth.
"""

import shutil
import signal
import time

from core_kit import admit, change
from known_kit import IS_CONTROL, Site, until, verdict

KEPT, RELEASED, NEW = (0, 1, 2), (3, 4), (7, 8, 9, 10)
site = Site(replicas=5).open()
assert site.pay(0, 1, 1)["verdict"] == "settled"
admit(site, *NEW)
if not IS_CONTROL:
    site.signal(signal.SIGSTOP, *RELEASED)
for i in KEPT:
    with site.paused(i):
        shutil.copytree(site.dir / f"replica-{i}", f"copy-{i}")
    assert site.ready(*KEPT)
code, said = site.attempt("roster change --promote 7,8,9,10 --release 3,4 --timeout 20")
if code:
    assert not IS_CONTROL and "needs 4 of them to be ready" in said, said
    site.signal(signal.SIGCONT, *RELEASED)
    change(site, "--promote", "7,8,9,10", "--release", "3,4")
assert site.pay(0, 2, 700)["verdict"] == "settled"
acknowledged = site.balance(7)
until("the new voters to hold everything", lambda: site.status().get("erasable") == list(RELEASED))
time.sleep(2)
status = site.status()
print(status["health"], status["summary"])

site.stop(*KEPT, *NEW)
site.reboot(*KEPT, *NEW)
for i in KEPT:
    shutil.rmtree(site.dir / f"replica-{i}")
    shutil.move(f"copy-{i}", site.dir / f"replica-{i}")
site.start(*KEPT)
site.signal(signal.SIGCONT, *RELEASED)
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

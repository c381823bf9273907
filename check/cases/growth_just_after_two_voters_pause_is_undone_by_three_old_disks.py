# Verdict: holds (guards)
"""Five voters grow to seven, and the same change releases two that were paused a moment before. The seven are healthy.
After a power cut, three of them start on copies of their disks from before the growth, and the two on their own.

docs/guarantees.md: three disks that go back cost only time. `check_awake` counts the old voters that the gateway has
heard from lately, and nothing checks that they ever store the change. What happens: the five serve as epoch 0, show an
old balance, and acknowledge a payment that the seven never hold. With --control the two run during the growth.
"""

import shutil
import signal
import time

from core_kit import admit, await_healthy, change
from known_kit import IS_CONTROL, Site, verdict

site, NEW = Site(replicas=5).open(), (7, 8, 9, 10)
assert site.pay(0, 1, 1)["verdict"] == "settled"
admit(site, *NEW)
for i in range(5):
    with site.paused(i):
        shutil.copytree(site.dir / f"replica-{i}", f"copy-{i}")
    assert site.ready(*site.running)
await_healthy(site, range(5))
RELEASED = tuple(i for i in range(5) if i != site.leader())[-2:]
KEPT = tuple(i for i in range(5) if i not in RELEASED)
GROWTH = f"--promote 7,8,9,10 --release {RELEASED[0]},{RELEASED[1]}"


def grows_past_sleepers():
    """The request must come before the gateway misses the two, so a busy machine may need several tries."""
    for _ in range(8):
        await_healthy(site, range(5))
        if not IS_CONTROL:
            site.signal(signal.SIGSTOP, *RELEASED)
        if site.attempt(f"roster change {GROWTH} --timeout 2 --deadline-ms 3000")[0] == 0:
            return True
        site.signal(signal.SIGCONT, *RELEASED)
    return False


def is_done():
    """Whether the status soon calls the cluster healthy, and lets the released two go."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        status = site.status()
        if (status.get("health"), status.get("erasable")) == ("healthy", list(RELEASED)):
            return True
        time.sleep(0.2)
    return False


if not (grows_past_sleepers() and is_done()):  # To refuse, or to stay degraded, is right.
    site.signal(signal.SIGCONT, *RELEASED)
    change(site, *GROWTH.split())
    assert is_done(), site.status()
assert site.pay(0, 2, 700)["verdict"] == "settled"
acknowledged = site.balance(7)
await_healthy(site, (*KEPT, *NEW))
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

# Verdict: holds (found)
"""Two of seven virtual machines are restored with their memory, and meet three peers that have rebooted in turn since
they last met, and have missed a payment. The other two are down. Every wall clock is right throughout, and nobody
vouches.

Promised (docs/guarantees.md): three machines may be restored with their memory. A restore goes unnoticed only if, "for
each peer that the machine hears", it has lost under half a second, that peer's own clock has lost as much, or that peer
has rebooted "and its wall clock is behind by just the lost time". None of that is true of the three.
What happens: each restored machine takes the other as the witness of its clock. So it counts the rebooted peers,
although their wall clocks and its own show the lost time, and the acknowledged payment is gone.

The machines are restored one after the other. The first is in doubt, as it should be, until the second ends that doubt,
although the first accuses it. With --together both resume at once. With --control the second stays down.
Each snapshot is taken while the replica is stopped, as before an upgrade. So it is the disk, the tmpfs and the clock.
"""

import shutil
import sys
import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

KEEPERS, RESTORED, REBOOTED = (0, 1), (2, 3), (4, 5, 6)
site = Site()
site.start_with_clocks(*range(7))
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
time.sleep(2)


def parts(i):
    return {site.data(i): site.home / f"disk-{i}", site.memory / f"a{i}": site.home / f"memory-{i}"}


site.stop(*RESTORED)
saved_at = time.monotonic()
for i in RESTORED:
    for part, image in parts(i).items():
        shutil.copytree(part, image)

for i in REBOOTED:
    site.stop(i)
    site.reboot(i)
    site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    site.start_with_clocks(i)
    assert site.ready(i)
    time.sleep(1)

site.stop(*REBOOTED)
site.start_with_clocks(*RESTORED)
assert site.ready(*KEEPERS, *RESTORED)
print("acknowledged:", paid := site.pay(0, 2, 777))
assert paid["verdict"] == "settled"
balance = site.balance(0)
site.stop(*KEEPERS, *RESTORED)
time.sleep(5)


def restore(*ids):
    lost_s = time.monotonic() - saved_at
    for i in ids:
        for part, image in parts(i).items():
            for file in part.iterdir():  # The directory keeps its inode, as in a real snapshot.
                file.unlink()
            shutil.copytree(image, part, dirs_exist_ok=True)
        site.clocks[i][RAW] = -int(1000 * lost_s)
        print(f"replica {i} is restored by {lost_s:.1f} s")
    site.start_with_clocks(*ids)


site.start_with_clocks(*REBOOTED)
if "--together" in sys.argv:
    restore(*RESTORED)
else:
    restore(RESTORED[0])
    assert not site.ready(4, seconds=5)
    print(site.status().get("summary"))
    restore(*RESTORED[1:] * (not IS_CONTROL))

posts = []
for _ in range(75):  # To stall is right.
    posts.append(site.post_in_background(4, transfer(101, 205, 5, client=1, seq=2)))
    time.sleep(0.2)
    if settled := [it for answers in posts for it in answers if it.get("verdict") == "settled"]:
        print(f"the same number, for another amount: {settled[0]}\nthe balance was {balance}, and is {site.balance(4)}")
        break
print(site.status().get("summary"))
verdict(settled and "an acknowledged payment is lost: its number settled again, for another amount")

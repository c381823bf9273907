# Verdict: holds (found)
"""ONE of seven virtual machines is restored with its memory, by about ten seconds. Three peers have been stopped for a
night, on machines that stayed up. Every clock of the other six is right throughout, and nobody vouches. A peer that
can tell accuses the restored machine, whose own wall clock is right too.

Promised (docs/guarantees.md): a restore is only missed "if no peer in touch can tell", or if a majority outvotes those
peers, which "takes a fourth faulty machine".
What happens: the three old readings allow for 3.3 s an hour, so they can tell nothing, and yet they count as
contradicting the accuser. All five wall clocks show the lost time, and are not asked.
The snapshot is of the disk, the tmpfs and the clock, and the process starts again after the restore.
The accuser is paused for a while after it has spoken. With --control no night passes. With --heard it is not paused.
"""

import shutil
import signal
import sys
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, until, verdict

NIGHT_MS = 0 if IS_CONTROL else 12 * 3_600_000
KEEPERS, RESTORED, SLEEPERS = (0, 1, 2), 3, (4, 5, 6)
site = Site()
site.start_with_clocks(*range(7))
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
time.sleep(2)
site.stop(*range(7))
for i in range(7):
    site.clocks[i][WALL] = site.clocks[i][RAW] = NIGHT_MS
site.start_with_clocks(*KEEPERS, RESTORED)
assert site.ready(*KEEPERS, RESTORED)
time.sleep(6)

parts = {site.data(RESTORED): site.home / "disk", site.memory / f"a{RESTORED}": site.home / "memory"}
with site.paused(RESTORED):
    saved_at = time.monotonic()
    for part, image in parts.items():
        shutil.copytree(part, image)
assert site.ready(*KEEPERS, RESTORED)
print("acknowledged:", paid := site.pay(0, 2, 777))
assert paid["verdict"] == "settled"
balance = site.balance(0)
site.stop(*KEEPERS, RESTORED)
time.sleep(8)

lost_s = time.monotonic() - saved_at
for part, image in parts.items():
    for file in part.iterdir():
        file.unlink()
    shutil.copytree(image, part, dirs_exist_ok=True)
site.clocks[RESTORED][RAW] -= int(1000 * lost_s)
print(f"replica {RESTORED} is restored by {lost_s:.1f} s")
site.start_with_clocks(0, RESTORED)
log = site.home / f"{RESTORED}.log"
print(
    until("the accusation", lambda: [it for it in log.read_text().splitlines() if "may have been restored" in it])[-1]
)
if "--heard" not in sys.argv:
    site.signal(signal.SIGSTOP, 0)
site.start_with_clocks(*SLEEPERS)

posts = []
for _ in range(75):  # To stall is right.
    posts.append(site.post_in_background(4, transfer(101, 205, 5, client=1, seq=2)))
    time.sleep(0.2)
    if settled := [it for answers in posts for it in answers if it.get("verdict") == "settled"]:
        print(f"the same number, for another amount: {settled[0]}\nthe balance was {balance}, and is {site.balance(4)}")
        break
print([it for answers in posts for it in answers][-1:], site.status().get("summary"))
for i in 3, 4:
    print(i, *(site.home / f"{i}.log").read_text().splitlines()[-14:], sep="\n")
verdict(settled and "an acknowledged payment is lost: its number settled again, for another amount")

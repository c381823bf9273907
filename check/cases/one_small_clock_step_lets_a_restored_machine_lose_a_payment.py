# Verdict: holds (found)
"""One replica's raw clock steps 0.8 s ahead, once. Later another machine is restored, with its boot marker and clocks.

Promised (docs/guarantees.md): a restored machine may cost time, never a right answer, if a peer in touch can tell.
What happens: for the next 20 minutes that replica tells nobody what their clocks must have reached. So it believes
a machine that has lost ten times as much, and the two serve without an acknowledged payment. Release 0.2.0 holds.
With --control no clock steps, and the restore is the same.
"""

import shutil
import signal
import time

from known_kit import IS_CONTROL, RAW, Site, verdict

site = Site(replicas=3, sets=["tuning.place_leader=false"])
site.start_with_clocks(0, 1, 2)
site.bootstrap()
leader, (restored, witness) = site.leader(), site.followers()
assert site.pay(leader, 1, 1)["verdict"] == "settled"
time.sleep(1)
site.clocks[witness][RAW] = 0 if IS_CONTROL else 800
time.sleep(10)
assert site.ready(0, 1, 2)

site.signal(signal.SIGSTOP, witness)
time.sleep(1)
images = {site.data(restored): site.home / "disk-image", site.memory / f"a{restored}": site.home / "memory-image"}
with site.paused(restored):
    saved_at = time.monotonic()
    for part, image in images.items():
        shutil.copytree(part, image)
time.sleep(8)  # The links to the witness end, so the payment does not wait in its sockets.
assert site.ready(leader, restored) and site.pay(leader, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(leader)
site.stop(leader, restored)
time.sleep(2)

for part, image in images.items():
    for file in part.iterdir():
        file.unlink()
    shutil.copytree(image, part, dirs_exist_ok=True)
site.clocks[restored][RAW] = -int((time.monotonic() - saved_at) * 1000)  # A time service has set the wall clock.
site.signal(signal.SIGCONT, witness)
site.start_with_clocks(restored)
if not site.ready(restored, witness, seconds=20):
    assert "restored from a snapshot" in (site.home / f"{restored}.log").read_text()
    site.start_with_clocks(leader)
    assert site.ready(0, 1, 2)
found = site.balance(witness)
verdict(found != acknowledged and f"an acknowledged payment is lost: the balance was {acknowledged}, and is {found}")

# Verdict: holds (found)
"""One of three machines is restored with its memory, while the only other that holds a payment is down. The third
shows it a vote, under its own signature, that its log does not reach. So it knows that its disk has gone back, and
restarts. The cluster stalls, `kestrel status` offers a vouch for that replica, and an operator who does not know of
the restore gives one.

Promised (docs/runbooks.md, "Vouching"): "A replica that knows its disk to be empty or old refuses."
What happens: the restart forgets the proof, the vouch is taken, and the acknowledged payment is lost.
With --control only the disk goes back, so the proof is the boot marker's, and the vouch is refused.
The snapshot is the disk, the tmpfs and the clock, and the process starts anew from it.
"""

import shutil
import signal
import time

from known_kit import IS_CONTROL, RAW, Site, until, verdict

KEEPER, RESTORED, WITNESS = range(3)
site = Site(replicas=3)
site.start_with_clocks(*range(3))
site.bootstrap()
assert site.pay(KEEPER, 1, 1)["verdict"] == "settled"
time.sleep(2)

images = {site.data(RESTORED): site.home / "disk", site.memory / f"a{RESTORED}": site.home / "memory"}
with site.paused(RESTORED):
    saved_at = time.monotonic()
    for part, image in images.items():
        shutil.copytree(part, image)
time.sleep(1)
for seq in range(10, 20):
    assert site.pay(RESTORED, seq, 1)["verdict"] == "settled"

site.signal(signal.SIGSTOP, WITNESS)
time.sleep(7)  # Its links end, so the payment does not wait in its sockets.
assert site.pay(KEEPER, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(KEEPER)
site.stop(KEEPER, RESTORED)

for part, image in list(images.items())[: 1 if IS_CONTROL else 2]:
    for file in part.iterdir():  # The directory keeps its inode, as in a real snapshot.
        file.unlink()
    shutil.copytree(image, part, dirs_exist_ok=True)
site.clocks[RESTORED][RAW] = 0 if IS_CONTROL else -int(1000 * (time.monotonic() - saved_at))
log = site.home / f"{RESTORED}.log"
log.write_text("")
site.signal(signal.SIGCONT, WITNESS)
site.start_with_clocks(RESTORED)
until("the replica to start", lambda: log.read_text().count(" started ") >= (1 if IS_CONTROL else 2))
print(*(it for it in log.read_text().splitlines() if "the replica restarts" in it))
time.sleep(2)
print(*site.status().get("advice", ())[:1])

own = f'--config {site.dir}/replica-{RESTORED}/replica.toml --set witness_dir="{site.memory}/a{RESTORED}"'
is_taken = site.attempt(f"vouch {own}")[0] == 0
found = site.balance(WITNESS) if is_taken and site.ready(RESTORED, WITNESS, seconds=15) else acknowledged
print(f"the balance was {acknowledged}, and is {found}")
verdict(
    found != acknowledged and "a replica with proof of its old disk took a vouch, and an acknowledged payment is lost"
)

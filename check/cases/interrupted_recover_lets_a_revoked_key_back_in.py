# Verdict: holds (found)
"""A recovery loses a revocation that `revocations` lists. The command is interrupted while it waits for the replicas.

Promised (docs/runbooks.md): "If there is then nothing to recover, go on with step 6", where `open` "first revokes any
member's key that is still in force although `clearing/revocations` lists it".
What happens: only the very end of `recover` writes `lost-revocations`, so `open` revokes nothing, and the key pays.
With --control the command is not interrupted.
"""

import signal
import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
site.ask("member keys revoke 1 1")
site.stop(0, 1)
site.empty(0, 1)
seen = [len((site.home / f"{i}.log").read_text()) for i in range(3)]
site.start(0, 1, 2)
command = None
while not any("leads term" in (site.home / f"{i}.log").read_text()[seen[i] :] for i in range(3)):
    if not command or command.poll() is not None:
        command = site.spawn(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
    command.send_signal(signal.SIGCONT)  # It runs in short steps, until the replicas can go on by themselves.
    time.sleep(0.02)
    command.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
command.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
site.finish(command)
site.await_leader()
assert "--continue-from" not in site.attempt(f"recover --dir {site.dir}")[1]
site.run(f"open --dir {site.dir}")
has_paid = site.attempt(f"transfer --from 101 --to 201 --amount 777 {PATIENT}", 1)[0] == 0
verdict(has_paid and "`open` let in a key that `revocations` lists, and it paid")

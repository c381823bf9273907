# Verdict: holds (core)
"""A voter is down, and an order to replace it is proposed and approved. The voter is back by the time that the order is
submitted. It signs a payment and the closing block while two other machines' disks lag. Then one machine is lost, and
the two that lagged restart.

Promised (docs/roster.md): a voter that is dropped "must be dead or cut off", and a change "works with a minority dead".
What happens: `roster change` refuses to drop the live voter, but `order submit` drops it. It is shut out with the only
remaining copy of the closing block, so nothing settles although only one machine is down. With --control the order
releases the voter.
"""

import time

from core_kit import IS_CONTROL, await_healthy, verdict
from desk import Desk

desk = Desk(replicas=3, signed=True).open()
hang = desk.home / "hang"
lagging = {"LD_PRELOAD": desk.library("slow_sync"), "SLOW_SYNC": str(hang)}
desk.admit(7)
desk.stop(1, 7)
desk.start(1, 7, env=lagging)
await_healthy(desk, (0, 1, 2))

desk.stop(2)
change = f"roster change --promote 7 --{'release' if IS_CONTROL else 'drop'} 2"
order = desk.approved(f"{change} --timeout 60")
desk.start(2)
await_healthy(desk, (0, 1, 2))
if not IS_CONTROL:
    assert "still hears" in desk.run(f"{change} --timeout 1 --propose unused", exits=1)

hang.touch()
desk.next_height()
desk.ask("transfer --from 101 --to 205 --amount 700", 1)
code, said = desk.attempt(f"order submit {order}")
if code == 1 and "nothing was sent" in said and not IS_CONTROL:
    verdict(None)
assert code == 0
time.sleep(1)
desk.stop(0, 1, 7)
hang.unlink()
desk.start(1, 7)

code, _ = desk.attempt("transfer --from 101 --to 205 --amount 1 --deadline-ms 40000", 1)
print(desk.cli("status", "--dir", desk.dir)[1])
verdict(code != 0 and "the order dropped a live voter, and with one machine down nothing has settled for 40 s")

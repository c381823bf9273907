# Verdict: holds (core)
"""An order to replace a voter is proposed and approved while all seven are ready. When it is submitted, three voters
that stay are paused. One other replica then crashes, and the three go on.

Promised (docs/roster.md): "`kestrel order submit` waits for readiness first", and only `--without` goes on although
voters that stay are down. docs/guarantees.md: any number of processes may be killed or paused, which costs time. What
happens: `order submit` goes on without the three and says nothing, so they count as rebooted. Six connected replicas,
none of which has even restarted, then settle nothing. With --control the three are paused just after the change.
"""

import signal
import time

from core_kit import IS_CONTROL, await_healthy, verdict
from desk import PATIENT, Desk

PAUSED, CHANGE = (3, 4, 5), "roster change --promote 7 --release 6"
desk = Desk(signed=True).open()


def signal_three(how):
    for i in PAUSED:
        desk.running[i].send_signal(how)


desk.admit(7)
await_healthy(desk, range(7))
order = desk.approved(f"{CHANGE} --timeout 60")
if not IS_CONTROL:
    signal_three(signal.SIGSTOP)
    time.sleep(3)
    assert "--without" in desk.run(f"{CHANGE} --timeout 1 --propose unused {PATIENT}", exits=1)
code, said = desk.attempt(f"order submit {order} {PATIENT}")
assert code == 0 or "nothing was sent" in said
if IS_CONTROL:
    desk.run(CHANGE)
    await_healthy(desk, (0, 1, 2, 3, 4, 5, 7))
    signal_three(signal.SIGSTOP)
    time.sleep(3)
desk.next_height()
desk.stop(0)
signal_three(signal.SIGCONT)

code, _ = desk.attempt("transfer --from 101 --to 205 --amount 1 --deadline-ms 40000", 1)
print(desk.cli("status", "--dir", desk.dir)[1])
verdict(code != 0 and "six connected voters that never restarted have settled nothing for 40 s")

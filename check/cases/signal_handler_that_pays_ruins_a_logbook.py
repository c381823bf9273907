# Verdict: holds (found)
"""A Python program pays from a timer's signal handler, with the logbook that its main loop uses.

The signal comes while the main loop syncs a refusal. Promised (N14, P75): a refusal is synced before it is reported,
and a name keeps its number for ever. What happens: the handler's line replaces the refusal, the next line leaves a hole
of zeros, and the file can never be opened again. The control pays the same name from the main loop.
"""

import signal
import traceback
from pathlib import Path

from files_kit import CONTROL, Office, verdict
from kestrel import Client, Logbook, LogbookError, Profile, Transfer

office = Office(replicas=1).open()
bank = Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text())
logbook, urgent = Logbook(bank, 7, "logbook"), []


def pay_urgently() -> None:
    signal.setitimer(signal.ITIMER_REAL, 0)
    try:
        urgent.append(logbook.submit("urgent", Transfer(101, 202, 7)))
    except (LogbookError, RuntimeError) as refused:  # Refusing such a call is sound too.
        urgent.append(refused)


def on_timer(_, frame) -> None:
    """It only picks the moment, which is the end of a refusal's sync."""
    if frame.f_code.co_name == "_write" and not frame.f_locals["data"]:
        callers = [it.f_code.co_name for it, _ in traceback.walk_stack(frame)]
        if "_record_refusals" in callers:
            pay_urgently()


signal.signal(signal.SIGALRM, on_timer)
signal.setitimer(signal.ITIMER_REAL, 0 if CONTROL else 0.0005, 0.0005)
refusals = 0
while not urgent and refusals < (1 if CONTROL else 1_000):
    assert logbook.submit(f"large-{refusals}", Transfer(101, 201, 10**10)).refusal
    refusals += 1
pay_urgently()
assert logbook.submit("next", Transfer(101, 201, 1)).settled
logbook.close()
is_lost, error = Path("logbook").read_bytes().count(b"insufficient_funds") < refusals, None
try:
    Logbook(bank, 7, "logbook")
except LogbookError as failed:
    error = failed
verdict(is_lost and "a refusal that was reported is not in the file", error and f"the logbook is ruined: {error}")

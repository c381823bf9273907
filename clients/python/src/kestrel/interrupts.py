"""Keeps the exceptions of signal handlers out of the driver and of gRPC.

A `KeyboardInterrupt`, or a timeout by `SIGALRM`, can be raised between any two steps of the main
thread. Inside `threading` or gRPC that may leave a lock held for ever. Handlers run on no other
thread, so the main thread has another make its call, and itself waits only in C code.
"""

import _thread
import contextlib
import math
import os
import queue
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")
Job = tuple[Callable[[], None], queue.SimpleQueue[None]]

# Starting a thread costs more than a read, so one that has made a call waits this long for another.
IDLE_MAX_S = 1.0
# The inbox of each thread that waits so.
_idle = list[queue.SimpleQueue[Job]]()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle.clear)


class Deadline:
    """When a call must end. It passes at once if the caller stops waiting."""

    def __init__(self, after_s: float) -> None:
        self.at = time.monotonic() + after_s

    def left_s(self) -> float:
        return max(self.at - time.monotonic(), 0.0)


def shielded(call: Callable[[Deadline], T], deadline_s: float) -> T:
    """Runs `call` on a thread that no signal handler interrupts, and gives its result."""
    deadline = Deadline(deadline_s)
    if threading.get_ident() != threading.main_thread().ident or sys.is_finalizing():
        return call(deadline)
    end, is_done = Future[T](), queue.SimpleQueue[None]()

    def run() -> None:
        try:
            end.set_result(call(deadline))
        except BaseException as error:
            end.set_exception(error)

    try:
        _hand_over((run, is_done))
        is_done.get()
    except RuntimeError as error:
        # Python may refuse a thread, as it does to the handlers that run at exit.
        if "new thread" not in str(error):
            raise
        return call(deadline)
    finally:
        deadline.at = -math.inf
    return end.result()


def _hand_over(job: Job) -> None:
    """Takes no lock, so an exception between two of its steps can at worst strand a thread."""
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = queue.SimpleQueue[Job]()
        inbox.put(job)
        _thread.start_new_thread(_serve, (inbox,))
    else:
        inbox.put(job)


def _serve(inbox: queue.SimpleQueue[Job]) -> None:
    while True:
        try:
            run, is_done = inbox.get(timeout=IDLE_MAX_S)
        except queue.Empty:
            # If the inbox has just been taken, a job is on its way.
            with contextlib.suppress(ValueError):
                return _idle.remove(inbox)
            continue
        run()
        # A client is closed once nothing refers to it.
        del run
        _idle.append(inbox)
        is_done.put(None)

"""Keeps the exceptions of signal handlers out of the driver and of gRPC.

A `KeyboardInterrupt`, or a timeout by `SIGALRM`, can be raised between any two steps of the main
thread. Inside `threading` or gRPC that may leave a lock held for ever. Handlers run on no other
thread, so the main thread has another make its call, and itself waits only in C code.
"""

import _thread
import math
import queue
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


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
        is_done.put(None)

    try:
        # Unlike `Thread.start`, this is a single step that takes no lock.
        _thread.start_new_thread(run, ())
        is_done.get()
    except RuntimeError as error:
        # Python may refuse a thread, as it does to the handlers that run at exit.
        if "new thread" not in str(error):
            raise
        return call(deadline)
    finally:
        deadline.at = -math.inf
    return end.result()

"""A child process shares the lock on a logbook's file.

See journal/bugs/clients/C14-child-keeps-the-lock.md.
"""

import contextlib
import os
import resource
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from forgetful import PAY, Ledger

from kestrel import Logbook, LogbookError
from kestrel.logbook_file import LogbookFile


@contextlib.contextmanager
def child_of(file: LogbookFile) -> Iterator[None]:
    """It has the file, as a forked worker does, and as any child does until it runs its program."""
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.raw.fileno()]):
        yield


@pytest.mark.parametrize("ending", ["close", "failed write", "failed opening"])
def test_a_child_does_not_keep_a_closed_logbook_locked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    ledger: Any = Ledger()
    with contextlib.ExitStack() as children:

        def fail(failing: Any, *_: object) -> None:
            children.enter_context(child_of(getattr(failing, "_file", failing)))
            raise OSError("the disk is full")

        with monkeypatch.context() as patch, contextlib.suppress(OSError):
            if ending == "failed opening":
                patch.setattr(Logbook, "_open", fail)
            logbook = Logbook(ledger, 7, tmp_path / "logbook")
            if ending == "failed write":
                patch.setattr(LogbookFile, "_write", fail)
                logbook.submit("invoice", PAY)
            children.enter_context(child_of(logbook._file))
            logbook.close()
        with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
            assert logbook.submit("invoice", PAY).settled


def test_a_child_that_closes_the_logbook_leaves_it_locked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger: Any = Ledger()
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    # The two processes change roles, so that the test need not fork beside gRPC's threads.
    with child_of(logbook._file):
        with monkeypatch.context() as child:
            child.setattr(os, "getpid", os.getppid)
            logbook.close()
        with pytest.raises(LogbookError, match="another process"):
            Logbook(ledger, 7, tmp_path / "logbook")


@pytest.mark.parametrize("room", [0, 5])
def test_a_write_that_the_kernel_refuses_unlocks_the_file(tmp_path: Path, room: int) -> None:
    ledger: Any = Ledger()
    path, limits = tmp_path / "logbook", resource.getrlimit(resource.RLIMIT_FSIZE)
    logbook = Logbook(ledger, 7, path)
    with child_of(logbook._file):
        resource.setrlimit(resource.RLIMIT_FSIZE, (path.stat().st_size + room, limits[1]))
        try:
            with pytest.raises(OSError, match="too large"):
                logbook.submit("invoice", PAY)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        with Logbook(ledger, 7, path) as logbook:
            assert logbook.submit("invoice", PAY).settled


FORK_DURING_A_WRITE = """
import os, sys
from forgetful import PAY, Ledger
from kestrel import Logbook

ledger, (wait, wake) = Ledger(), os.pipe()
first = Logbook(ledger, 7, sys.argv[1])

def fork_after_write(frame, event, function):
    if event == "c_return" and function == first._file.raw.write and os.fork() == 0:
        os.close(wake)
        os.read(wait, 1)
        first.close()
        os._exit(0)

sys.setprofile(fork_after_write)
first.submit("first", PAY)
sys.setprofile(None)
first.close()
with Logbook(ledger, 7, sys.argv[1]) as second:
    second.submit("second", PAY)
    os.close(wake)
    os.wait()
"""


def test_a_child_forked_during_a_write_does_not_write_over_the_next_holder(tmp_path: Path) -> None:
    command = [sys.executable, "-c", FORK_DURING_A_WRITE, str(tmp_path / "logbook")]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)
    lines = (tmp_path / "logbook").read_bytes().splitlines()
    assert len(lines) == 3 and lines[1].endswith(b"first") and lines[2].endswith(b"second")

"""A child process shares the lock on a logbook's file: journal/bug-C14-child-keeps-the-lock.md."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from test_forgetting import PAY, LedgerWithTimelines

from kestrel import Logbook, LogbookError


@contextlib.contextmanager
def child_of(logbook: Logbook) -> Iterator[None]:
    """It has the file, as a forked worker does, and as any child does until it runs its program."""
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[logbook._file.fileno()]):
        yield


@pytest.mark.parametrize("ending", ["close", "failed write", "failed opening"])
def test_a_child_does_not_keep_a_closed_logbook_locked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    ledger: Any = LedgerWithTimelines()
    with contextlib.ExitStack() as children:

        def fail(logbook: Logbook, _: object) -> None:
            children.enter_context(child_of(logbook))
            raise OSError("the disk is full")

        with monkeypatch.context() as patch, contextlib.suppress(OSError):
            if ending == "failed opening":
                patch.setattr(Logbook, "_open", fail)
            logbook = Logbook(ledger, 7, tmp_path / "logbook")
            if ending == "failed write":
                patch.setattr(Logbook, "_write", fail)
                logbook.submit("invoice", PAY)
            children.enter_context(child_of(logbook))
            logbook.close()
        with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
            assert logbook.submit("invoice", PAY).settled


def test_a_child_that_closes_the_logbook_leaves_it_locked(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger: Any = LedgerWithTimelines()
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    # The two processes change roles, so that the test need not fork beside gRPC's threads.
    with child_of(logbook):
        with monkeypatch.context() as child:
            child.setattr(os, "getpid", os.getppid)
            logbook.close()
        with pytest.raises(LogbookError, match="another process"):
            Logbook(ledger, 7, tmp_path / "logbook")

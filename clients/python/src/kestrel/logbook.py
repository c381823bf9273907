"""Sequence numbers that survive a crash. The file is the same as the Rust client's:

kestrel logbook v3 member 1 client 7 id 5f0c...   the heading, with 32 random hex digits
3fa81c02 + invoice-17                             has number 1, and begins a group
91b7d4e0*= invoice-18                             has number 2, and ends a group that is bound
07c55a9d + invoi                                  torn, so never sent: dropped

A line starts with 8 hex digits of its link: the BLAKE3 hash of the link before it, in hex, and the
line from its `+` or `=` on. The link before the first line is the file's id.

A client number belongs to one file for ever. Before the file gives out any number, it claims the
client number: it sends its id under sequence number 0, as the reference of a transfer of nothing,
which the ledger refuses and records. A file that was emptied or deleted gets a new id, so its claim
is a conflict, even while all the old file's payments are still in flight.

A copy of the file makes the same claim. So a number is given out only once its group is bound. The
binding of the nth group is a transfer of nothing under number BINDINGS + n, whose reference holds
the link of the group's last line, and so stands for the whole file up to there. Each binding is
sent only once the one before it is recorded. Where two copies differ, the ledger records one's
binding and tells the other "conflict", so that one sends nothing from there on. The one that has
won puts a star on the group's last line, for when the binding is past retention.
"""

import contextlib
import fcntl
import os
import secrets
import threading
from pathlib import Path
from typing import NamedTuple, Self

from blake3 import blake3

from .client import Client
from .errors import Conflict, LogbookError, Retired, TooOld
from .model import Decision, Operation, Transfer

# Far above the number of any name, and exact in any JSON reader.
BINDINGS = 1 << 52
CHECK_DIGITS, NEW_GROUP, SAME_GROUP, STAR, NO_STAR = 8, b"+ ", b"= ", b"*", b" "

FIND_THEM = "Its payments may have been made: find them in the feed before you pay any again"
# The ledger no longer knows how far a retired client's numbers went, so nothing shows that the file
# is current. `Retired` would be a licence to pay under another number.
UNKNOWN_NAME = (
    "the operator has retired the logbook's client number, so it takes no new name. If this file "
    "is an old copy or was emptied, the payment may have been made: look for it in the feed before "
    "you pay it under another number"
)


class Line(NamedTuple):
    seq: int
    link: str
    star_offset: int
    has_star: bool = False


class Logbook:
    """Maps the application's names for its payments to the sequence numbers of one client number.

    A name is synced to the file before anything is sent, and keeps its number ever after. So an
    application that does not know how far it got simply starts again: the ledger answers what it
    has already applied with the first outcome, and applies the rest. Nothing else may ever have
    used the client number. When no old name can come up again, start a new file with a new one.

    If a copy of the file is used too, the first that takes a new name goes on. Any new name of the
    other is a `LogbookError`.

    If the operator has retired the client number, the ledger still says what became of the names
    in the file. Any other name is a `LogbookError`.
    """

    def __init__(self, client: Client, number: int, path: str | os.PathLike[str]) -> None:
        # A signal handler may close the logbook while its own thread holds the lock.
        self._client, self._number, self._lock = client, number, threading.RLock()
        self._path, self._pid, self._is_retired = path, os.getpid(), False
        self._seqs = dict[bytes, int]()
        # The last line of each group.
        self._groups = list[Line]()
        # The last group takes more names until its binding is first sent.
        self._is_group_open = False
        # How many groups the ledger is known to have bound.
        self._bound = 0
        # Where the next line goes. Whatever follows is torn.
        self._length = 0
        self._file = open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b")
        try:
            self._load(Path(path))
            self._claim()
        except Retired:
            self._file.close()
            raise LogbookError(UNKNOWN_NAME) from None
        except BaseException:
            self._file.close()
            raise

    def _load(self, path: Path) -> None:
        """Reads the names, and makes the file durable."""
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LogbookError(f"another process is using {path}") from None
        owner = f"member {self._client.member} client {self._number}"
        prefix, data = f"kestrel logbook v3 {owner} id ".encode(), path.read_bytes()
        if not (data.startswith(prefix) or prefix.startswith(data)):
            raise LogbookError(f"{path} is not a version 3 logbook of {owner}")
        data = data[: data.rfind(b"\n") + 1]
        heading = b"" if data else prefix + f"{secrets.token_hex(16)}\n".encode()
        # This also syncs what the last process wrote just before it died.
        self._write(heading)
        directory = os.open(path.absolute().parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

        id, *lines = (data + heading)[len(prefix) : -1].split(b"\n")
        self._id = id.decode("ascii", "replace")
        self._length = len(prefix) + len(id) + 1
        for nth, line in enumerate(lines, 1):
            start, rest = line[: CHECK_DIGITS + 1], line[CHECK_DIGITS + 1 :]
            link = self._link(rest)
            is_sound = start in (link[:CHECK_DIGITS].encode() + it for it in (STAR, NO_STAR))
            if is_sound and rest[len(NEW_GROUP) :] not in self._seqs:
                self._enter(rest, link, start.endswith(STAR))
            # A power cut may spoil the last. If it was bound, the ledger refuses the file.
            elif nth < len(lines):
                raise LogbookError(f"line {nth + 1} of {path} is damaged. {FIND_THEM}")
        # The last process may have sent its binding.
        self._is_group_open = False

    def _link(self, rest_of_line: bytes) -> str:
        before = self._groups[-1].link if self._groups else self._id
        return blake3(before.encode() + rest_of_line).hexdigest()

    def _enter(self, rest_of_line: bytes, link: str, has_star: bool = False) -> None:
        self._seqs[rest_of_line[len(NEW_GROUP) :]] = len(self._seqs) + 1
        # One step, so that an interrupt cannot leave a group out.
        kept = len(self._groups) - (not rest_of_line.startswith(NEW_GROUP))
        self._groups[kept:] = [Line(len(self._seqs), link, self._length + CHECK_DIGITS, has_star)]
        self._length += CHECK_DIGITS + len(STAR + rest_of_line) + 1
        self._is_group_open = True

    def _behind(self) -> LogbookError:
        return LogbookError(
            f"{self._path} was emptied or is an old copy, or something else has used client number "
            f"{self._number}. {FIND_THEM}"
        )

    def _remark(self, seq: int, reference: str) -> None:
        try:
            self._client.submit(self._number, seq, Transfer(0, 0, 0, reference))
        except Conflict:
            raise self._behind() from None

    def _claim(self) -> None:
        """Checks that the client number is this file's, and the file has all the ledger has."""
        last_bound = self._last_bound()
        try:
            # The second starts the range of the bindings, so that no limit stops an open logbook.
            for seq in [0] if self._seqs else [0, BINDINGS]:
                self._remark(seq, f"logbook {self._id}")
        except TooOld:
            # The ledger no longer knows whose the claim was, but names follow only a won claim.
            if not self._seqs:
                raise self._behind() from None
        for nth in range(last_bound, 0, -1):
            try:
                self._bind(nth)
            except Retired:
                # The client number was retired before this group was bound.
                continue
            except TooOld:
                # The ledger can no longer compare, so the file must know that it won.
                if self._groups[nth - 1].has_star:
                    self._bound = nth
                elif self._is_retired:
                    continue
                else:
                    raise self._behind() from None
            break

    def _last_bound(self) -> int:
        """The last group that the ledger may have bound. Raises if the file lacks a used number."""
        names, groups = len(self._seqs), len(self._groups)
        try:
            used = self._client._used(self._number).used
        except Retired:
            if not self._seqs:
                raise
            self._is_retired = True
            # This finds most old copies, but an unused number says nothing of those after it.
            for seq in names + 1, BINDINGS + groups + 1:
                with contextlib.suppress(Retired, TooOld):
                    if self._client.status(self._number, seq, "linearizable"):
                        raise self._behind() from None
            return groups
        bound = max(used[-1].last - BINDINGS, 0) if used else 0
        if bound > groups or any(it.first < BINDINGS and it.last > names for it in used):
            raise self._behind()
        return bound

    def _bind(self, nth: int) -> None:
        """Binds a group, counted from 1. Threads may do so at once: they send the same request."""
        with self._lock:
            if self._is_group_open and nth == len(self._groups):
                # After a failed write, the file may have one more name in this group.
                self._require_open()
                self._is_group_open = False
            last = self._groups[nth - 1]
        self._remark(BINDINGS + nth, f"logbook names {last.link[:32]}")
        # Unsynced: a star that is lost is written again at the next opening.
        with self._lock, contextlib.suppress(OSError, ValueError):
            self._bound = max(self._bound, nth)
            os.pwrite(self._file.fileno(), STAR, last.star_offset)

    def _require_open(self) -> None:
        if self._file.closed:
            raise LogbookError(f"{self._path} is closed, or a write has failed: open it again")

    def _add(self, name: bytes) -> None:
        if self._is_retired:
            raise LogbookError(UNKNOWN_NAME)
        self._require_open()
        rest = (SAME_GROUP if self._is_group_open else NEW_GROUP) + name
        link = self._link(rest)
        try:
            self._write(link[:CHECK_DIGITS].encode() + NO_STAR + rest + b"\n")
            self._enter(rest, link)
        except BaseException:
            # The file may hold what the memory lacks, so nothing more may be added.
            self._file.close()
            self._seqs.pop(name, None)
            raise

    def _write(self, data: bytes) -> None:
        """Puts `data`, if there is any, in place of all that follows the last sound line."""
        if data:
            self._file.truncate(self._length)
            self._file.seek(self._length)
        self._file.write(data)
        self._file.flush()
        os.fsync(self._file.fileno())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Lets another process open the file."""
        # After a fork, the lock may belong to a thread that is gone.
        with self._lock if os.getpid() == self._pid else contextlib.nullcontext():
            self._file.close()

    def seq(self, name: str) -> int:
        """The number of `name`, which is one line of up to 256 bytes.

        A new name is first bound in the ledger, so this may raise what `Client.submit` does.
        """
        key = name.encode()
        if not 1 <= len(key) <= 256 or "\n" in name:
            raise ValueError("a payment's name is one line of 1 to 256 bytes")
        # A child shares the file and its lock, but not the memory.
        if os.getpid() != self._pid:
            raise LogbookError("a logbook cannot be used after a fork: open one in each process")
        while True:
            with self._lock:
                if key not in self._seqs:
                    self._add(key)
                seq, bound = self._seqs[key], self._bound
                if bound and seq <= self._groups[bound - 1].seq:
                    return seq
            self._bind(bound + 1)

    def submit(self, name: str, operation: Operation) -> Decision:
        """Sends `operation` under the number of `name`. Calling it again is always safe."""
        return self._client.submit(self._number, self.seq(name), operation)

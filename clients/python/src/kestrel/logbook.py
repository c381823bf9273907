"""Sequence numbers that survive a crash. The file is the same as the Rust client's:

kestrel logbook v2 member 1 client 7 id 5f0c...   the heading, with 32 random hex digits
invoice-17                                        has number 1
invoice-18                                        has number 2
invoi                                             torn, so never sent: dropped on opening

A client number belongs to one file for ever. Before the file gives out any number, it claims the
client number: it sends its id under sequence number 0, as the reference of a transfer of nothing,
which the ledger refuses and records. A file that was emptied or deleted gets a new id, so its claim
is a conflict, even while all the old file's payments are still in flight.
"""

import fcntl
import os
import secrets
import threading
from pathlib import Path
from typing import Self

from .client import Client
from .errors import Conflict, LogbookError, Retired, TooOld
from .model import Decision, Operation, Transfer

# The ledger no longer knows how far a retired client's numbers went, so nothing shows that the file
# is current. `Retired` would be a licence to pay under another number.
UNKNOWN_NAME = (
    "the operator has retired the logbook's client number, so it takes no new name. If this file "
    "is an old copy or was emptied, the payment may have been made: look for it in the feed before "
    "you pay it under another number"
)


class Logbook:
    """Maps the application's names for its payments to the sequence numbers of one client number.

    A name is synced to the file before anything is sent, and keeps its number ever after. So an
    application that does not know how far it got simply starts again: the ledger answers what it
    has already applied with the first outcome, and applies the rest. Nothing else may ever have
    used the client number. When no old name can come up again, start a new file with a new one.

    If the operator has retired the client number, the ledger still says what became of the names
    in the file. Any other name is a `LogbookError`.
    """

    def __init__(self, client: Client, number: int, path: str | os.PathLike[str]) -> None:
        self._client, self._number, self._lock = client, number, threading.Lock()
        self._is_retired = False
        self._file = open(path, "a+b")
        try:
            if not self._claim(self._load(Path(path))):
                raise LogbookError(
                    f"{path} was emptied or is an old copy, or something else has used client "
                    f"number {number}. Its payments may have been made: find them in the feed "
                    "before you pay any again"
                )
        except Retired:
            self._file.close()
            raise LogbookError(UNKNOWN_NAME) from None
        except BaseException:
            self._file.close()
            raise

    def _load(self, path: Path) -> str:
        """Reads the names, makes the file durable, and returns its id."""
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LogbookError(f"another process is using {path}") from None
        owner = f"member {self._client.member} client {self._number}"
        prefix, data = f"kestrel logbook v2 {owner} id ".encode(), path.read_bytes()
        if not (data.startswith(prefix) or prefix.startswith(data)):
            raise LogbookError(f"{path} is not a logbook of {owner}")
        data = data[: data.rfind(b"\n") + 1]
        self._file.truncate(len(data))
        heading = b"" if data else prefix + f"{secrets.token_hex(16)}\n".encode()
        # This also syncs what the last process wrote just before it died.
        self._append(heading)
        directory = os.open(path.absolute().parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

        id, *names = (data + heading)[len(prefix) : -1].decode().split("\n")
        self._seqs = {name: seq for seq, name in enumerate(names, 1)}
        if len(self._seqs) != len(names):
            raise LogbookError(f"{path} is not a logbook of {owner}")
        return id

    def _claim(self, id: str) -> bool:
        """Whether the client number is this file's, and the file has all that the ledger has."""
        if self._is_behind():
            return False
        try:
            self._client.submit(self._number, 0, Transfer(0, 0, 0, f"logbook {id}"))
        except Conflict:
            return False
        except TooOld:
            # The ledger no longer knows whose the claim was, but names follow only a won claim.
            return bool(self._seqs)
        return True

    def _is_behind(self) -> bool:
        try:
            return self._client.next_seq(self._number) > len(self._seqs) + 1
        except Retired:
            if not self._seqs:
                raise
        self._is_retired = True
        # This finds most old copies, but an unused number says nothing of those after it.
        try:
            return bool(self._client.status(self._number, len(self._seqs) + 1, "linearizable"))
        except (Retired, TooOld):
            return False

    def _append(self, data: bytes) -> None:
        try:
            self._file.write(data)
            self._file.flush()
            os.fsync(self._file.fileno())
        except BaseException:
            # Part of a line may be there, so nothing more may be added before it is opened again.
            self._file.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Lets another process open the file."""
        self._file.close()

    def seq(self, name: str) -> int:
        """The number of `name`, which is one line of up to 256 bytes."""
        if not 1 <= len(name.encode()) <= 256 or "\n" in name:
            raise ValueError("a payment's name is one line of 1 to 256 bytes")
        with self._lock:
            if name not in self._seqs:
                if self._is_retired:
                    raise LogbookError(UNKNOWN_NAME)
                self._append(f"{name}\n".encode())
                self._seqs[name] = len(self._seqs) + 1
            return self._seqs[name]

    def submit(self, name: str, operation: Operation) -> Decision:
        """Sends `operation` under the number of `name`. Calling it again is always safe."""
        return self._client.submit(self._number, self.seq(name), operation)

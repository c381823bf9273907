"""Sequence numbers that survive a crash. The file is the same as the Rust client's:

kestrel logbook v1 member 1 client 7 first 41     the first line
invoice-17                                        has number 41
invoice-18                                        has number 42
invoi                                             torn, so never sent: dropped on opening
"""

import fcntl
import os
import threading
from pathlib import Path
from typing import Self

from .client import Client
from .errors import LogbookError
from .model import Decision, Operation


class Logbook:
    """Maps the application's names for its payments to the sequence numbers of one client number.

    A name is synced to the file before anything is sent, and keeps its number ever after. So an
    application that does not know how far it got simply starts again: the ledger answers what it
    has already applied with the first outcome, and applies the rest. Nothing else may use the
    client number. Start a new file when no old name can come up again.
    """

    def __init__(self, client: Client, number: int, path: str | os.PathLike[str]) -> None:
        self._client, self._number, self._lock = client, number, threading.Lock()
        self._file = open(path, "a+b")
        try:
            self._load(Path(path))
        except BaseException:
            self._file.close()
            raise

    def _load(self, path: Path) -> None:
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LogbookError(f"another process is using {path}") from None
        owner = f"member {self._client.member} client {self._number}"
        prefix, data = f"kestrel logbook v1 {owner} first ".encode(), path.read_bytes()
        if not (data.startswith(prefix) or prefix.startswith(data)):
            raise LogbookError(f"{path} is not a logbook of {owner}")
        unused = self._client.next_seq(self._number)
        data = data[: data.rfind(b"\n") + 1]
        self._file.truncate(len(data))
        heading = b"" if data else prefix + f"{unused}\n".encode()
        # This also syncs what the last process wrote just before it died.
        self._append(heading)
        directory = os.open(path.absolute().parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

        first, *names = (data + heading)[len(prefix) : -1].decode().split("\n")
        self._seqs = {name: seq for seq, name in enumerate(names, int(first))}
        self._next = int(first) + len(names)
        if self._next < unused:
            raise LogbookError(f"{path} is an old copy, or something else has used {owner}")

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
                self._append(f"{name}\n".encode())
                seq, self._next = self._next, self._next + 1
                self._seqs[name] = seq
            return self._seqs[name]

    def submit(self, name: str, operation: Operation) -> Decision:
        """Sends `operation` under the number of `name`. Calling it again is always safe."""
        return self._client.submit(self._number, self.seq(name), operation)

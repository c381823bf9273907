"""A logbook's file, which is the same as the Rust client's:

kestrel logbook v5 member 1 client 7
3fa81c02 > invoice-17                    has number 1, and is sent with a payment id
91b7d4e0 - freeze-205                    has number 2, and is sent with no id
5be0a1f3 ! 1 90 0 insufficient_funds     number 1 was refused, at place 90:0
6d02b9e7 @ 805306368                     the names that follow are first sent in this timeline
c41e77a0 @ 805306368 2                   number 2 was reported as recovered, and may be sent in it
07c55a9d > invoi                         torn, so never sent: dropped

A name's line starts with 8 hex digits of its link: the BLAKE3 hash of the last name's link, in hex,
and the line from its kind on. Other lines are hashed likewise with the first link, which is empty.

A file of version 4 has more in its heading, and names of other kinds: see `logbook_v4`.
"""

import contextlib
import fcntl
import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from blake3 import blake3

from .errors import LogbookError
from .logbook_v4 import Group, Version4
from .model import Decision, Place, payment_id_of

WITH_ID, WITHOUT_ID, REFUSAL, CONVERSION, TIMELINE = b"> ", b"- ", b"! ", b"^ ", b"@ "
OLD_NEW_GROUP, OLD_SAME_GROUP = b"+ ", b"= "
LINE = re.compile(rb"(\w{8})([ *])([->!^@+=] )(.*)", re.DOTALL)
SECTOR_BYTES = 512
FIND_THEM = "Its payments may have been made: find them in the feed before you pay any again"


class LogbookFile:
    """All that it holds in memory is durable, except new names before `write_names`.

    Its owner must lock it against other threads.
    """

    def __init__(self, path: Path, member: int, number: int) -> None:
        self.path, self._number, self._pid = path, number, os.getpid()
        self.seqs = dict[bytes, int]()
        self.refusals = dict[int, Decision]()
        self.old: Version4 | None = None
        self.needs_conversion = False
        # By number: the payment id, and the checksum of all ids up to there.
        self.ids: list[str | None] = [None]
        self._sums = [0]
        self._first_link = self._link = ""
        # Where the next line goes. Whatever follows is torn.
        self._length = 0
        # The lines of the last names, which are only in memory and so have never been sent.
        self._unwritten = list[bytes]()
        # The timeline in which the names from each of these numbers on were first sent.
        self._first_timelines = [(1, 0)]
        # The timeline in which each of these was last reported as recovered.
        self._reported_in = dict[int, int]()
        self._is_changing = False
        # A forked child would inherit a buffer, and write it out when it closes the file.
        self.raw = open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b", buffering=0)
        try:
            self._load(f"member {member} client {number}")
        except BaseException:
            self.close()
            raise
        # Only the file says what became of these before now.
        self._names_at_opening = len(self.seqs)

    def _load(self, owner: str) -> None:
        try:
            fcntl.flock(self.raw, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LogbookError(f"another process is using {self.path}") from None
        data, heading = self.path.read_bytes(), f"kestrel logbook v5 {owner}\n".encode()
        old_prefix = f"kestrel logbook v4 {owner} id ".encode()
        if not any(data[: len(it)] == it[: len(data)] for it in (heading, old_prefix)):
            raise LogbookError(f"{self.path} is not a logbook of {owner}, of version 4 or 5")
        is_new = b"\n" not in data
        # This also syncs what the last process wrote just before it died.
        self._write(heading * is_new)
        directory = os.open(self.path.absolute().parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

        first, *lines, _ = (heading if is_new else data).split(b"\n")
        if first.startswith(old_prefix):
            self.old, self.needs_conversion = Version4.read(first[len(old_prefix) :]), True
            if not self.old:
                raise LogbookError(f"line 1 of {self.path} is damaged. {FIND_THEM}")
            self._first_link = self._link = self.old.id
        self._length = len(first) + 1
        for nth, line in enumerate(lines, 1):
            if self._read(line):
                self._length += len(line) + 1
                continue
            # A power cut may spoil the last line, or leave zeros anywhere in the last write.
            if nth < len(lines) and b"\0" not in line:
                raise LogbookError(f"line {nth + 1} of {self.path} is damaged. {FIND_THEM}")
            break
        if not is_new and self._hides_a_refusal(data[self._length :]):
            nth = data.count(b"\n", 0, self._length) + 1
            raise LogbookError(f"line {nth} of {self.path} is damaged. {FIND_THEM}")

    def _hides_a_refusal(self, rest: bytes) -> bool:
        """Whether the `rest` after the last sound line holds a refusal that may have been reported.

        The ledger's checksums guard a lost name, but nothing guards a lost refusal.
        """
        # A power cut leaves zeros from the start of a line or a sector to the end of a sector or
        # of the file.
        if (zeros := re.match(rb"[^\0\n]*(\0+)", rest)) and all(
            at in (0, len(rest)) or (self._length + at) % SECTOR_BYTES == 0 for at in zeros.span(1)
        ):
            return False
        lines, _, unended = rest.rpartition(b"\n")
        check, _, text = unended.partition(b" ! ")
        has_lost_its_newline = self._hash("", REFUSAL, text[:-1])[:8].encode() == check
        return has_lost_its_newline or bool(re.search(rb"(?m) !|( \d+){3} \S*$", lines))

    def _hash(self, last_link: str, kind: bytes, text: bytes) -> str:
        before = self._first_link if kind in (REFUSAL, CONVERSION, TIMELINE) else last_link
        return blake3(before.encode() + kind + text).hexdigest()

    def _read(self, line: bytes) -> bool:
        """Takes in the next line, if it is sound."""
        if not (parts := LINE.fullmatch(line)):
            return False
        check, star, kind, text = parts.groups()
        link = self._hash(self._link, kind, text)
        if not link.startswith(check.decode()):
            return False
        if kind == REFUSAL:
            seq, height, position, code = text.decode().split()
            self.refusals[int(seq)] = Decision(Place(int(height), int(position)), code)
        elif kind == CONVERSION:
            self._convert([int(it) for it in text.split()])
        elif kind == TIMELINE:
            timeline, *reported = map(int, text.split())
            if reported:
                self._reported_in[reported[0]] = timeline
            else:
                self._first_timelines.append((self._written() + 1, timeline))
        elif text in self.seqs:
            return False
        else:
            self.seqs[text], self._link = len(self.ids), link
            id = payment_id_of(f"logbook {self._number} {text.decode()}")
            self._add_id(None if kind == WITHOUT_ID else id)
            if self.old and kind in (OLD_NEW_GROUP, OLD_SAME_GROUP):
                kept = len(self.old.groups) - (kind == OLD_SAME_GROUP)
                self.old.groups[kept:] = [Group(len(self.seqs), link, star == b"*")]
        return True

    def _add_id(self, id: str | None) -> None:
        term = int(id[:18].replace("-", ""), 16) * (2 * len(self.ids) + 1) if id else 0
        self.ids.append(id)
        self._sums.append((self._sums[-1] + term) % 2**64)

    def _convert(self, bounds: list[int]) -> None:
        """Each pair of `bounds` is a range of numbers that were used with no id."""
        ids, self.ids, self._sums, self.needs_conversion = self.ids, [None], [0], False
        for first, last in zip(bounds[::2], bounds[1::2], strict=True):
            ids[first : last + 1] = [None] * (last + 1 - first)
        for id in ids[1:]:
            self._add_id(id)

    def id_sum(self, first: int, last: int) -> int | None:
        """The ledger's checksum for a range of numbers, if this file's names have used them."""
        if first < 1 or last > len(self.seqs):
            return None
        if any(map(self.is_unsent_command, range(max(first, self._written() + 1), last + 1))):
            return None
        return (self._sums[last] - self._sums[first - 1]) % 2**64

    def _written(self) -> int:
        return len(self.seqs) - len(self._unwritten)

    def is_unsent_command(self, seq: int) -> bool:
        """If such a number is used, a copy has used it, and no id shows for which name."""
        return seq > self._written() and not self.ids[seq]

    def unsent_commands(self, last: int) -> list[int]:
        """Those up to that number."""
        return [it for it in range(self._written() + 1, last + 1) if self.is_unsent_command(it)]

    def _timeline_of(self, seq: int) -> int:
        first = next(it for start, it in reversed(self._first_timelines) if start <= seq)
        return self._reported_in.get(seq, first)

    def is_from_before(self, timeline: int, seq: int) -> bool:
        """Whether an earlier run may have sent it in another timeline, and no refusal is known.

        A file that has lost its last line may have had one.
        """
        is_open = seq <= self._names_at_opening and seq not in self.refusals
        return is_open and self._timeline_of(seq) != timeline

    def add_names(self, entries: Sequence[tuple[bytes, bytes]]) -> None:
        """Gives each new name of that kind the next number, in memory."""
        with self._changing():
            for kind, name in entries:
                if name not in self.seqs:
                    self._unwritten.append(line := self._line(kind, name))
                    self._read(line)

    def write_names(self, last: int) -> list[bytes]:
        """Makes the names up to that number durable, with one sync, and gives their new lines."""
        with self._changing():
            count = max(last - self._written(), 0)
            self._write_lines(lines := self._unwritten[:count])
            del self._unwritten[:count]
            return lines

    def write_names_in(self, timeline: int, last: int) -> list[bytes]:
        """Likewise, for names that are about to be sent in `timeline`."""
        if last > self._written() and self._timeline_of(last) != timeline:
            self.append([(TIMELINE, b"%d" % timeline)])
        return self.write_names(last)

    def take_back(self, lines: Sequence[bytes]) -> None:
        """Removes the last `lines` that were written, whose names have never been sent."""
        with self._changing():
            self._length -= sum(len(line) + 1 for line in lines)
            self.raw.truncate(self._length)
            os.fsync(self.raw.fileno())
            self._unwritten[:0] = lines

    def append(self, entries: Sequence[tuple[bytes, bytes]]) -> None:
        """Makes each line that is no name durable, with one sync."""
        with self._changing():
            self._write_lines(lines := [self._line(kind, text) for kind, text in entries])
            for line in lines:
                self._read(line)

    def _line(self, kind: bytes, text: bytes) -> bytes:
        return self._hash(self._link, kind, text)[:8].encode() + b" " + kind + text

    @contextlib.contextmanager
    def _changing(self) -> Iterator[None]:
        self.require_open()
        try:
            self._is_changing = True
            yield
        except BaseException:
            # The file may hold what the memory lacks, and a later sync may hide lost bytes.
            self.close()
            raise
        finally:
            self._is_changing = False

    def _write_lines(self, lines: Sequence[bytes]) -> None:
        if lines:
            self._write(data := b"\n".join(lines) + b"\n")
            self._length += len(data)

    def _write(self, data: bytes) -> None:
        """Puts `data`, if there is any, in place of all that follows the last sound line."""
        if data:
            self.raw.truncate(self._length)
            self.raw.seek(self._length)
        while data:
            data = data[self.raw.write(data) :]
        os.fsync(self.raw.fileno())

    def require_open(self) -> None:
        if self._is_changing:
            raise LogbookError(
                f"this call has interrupted a change to {self.path}, as a signal handler can: "
                "make it again once the handler has returned"
            )
        if self.raw.closed:
            raise LogbookError(f"{self.path} is closed, or a write has failed: open it again")

    def is_forked(self) -> bool:
        """A child shares the file and its lock, but not the memory."""
        return os.getpid() != self._pid

    def close(self) -> None:
        with contextlib.closing(self.raw):
            if not self.raw.closed and not self.is_forked():
                # Closing is not enough, since a child shares the file's lock.
                fcntl.flock(self.raw, fcntl.LOCK_UN)

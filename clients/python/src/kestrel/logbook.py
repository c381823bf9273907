"""Sequence numbers that survive a crash. The file is the same as the Rust client's:

kestrel logbook v4 member 1 client 7 id 5f0c...   the heading: 32 random hex digits, and the stamp
3fa81c02 + invoice-17                             has number 1, and begins a group
91b7d4e0*= invoice-18                             has number 2, and ends a group that is bound
5be0a1f3 ! 2 90 0 insufficient_funds              number 2 was refused, at place 90:0
07c55a9d + invoi                                  torn, so never sent: dropped

A line starts with 8 hex digits of its link: the BLAKE3 hash of the link before it, in hex, and the
line from its `+` or `=` on. The link before the first line is the file's id.

A refusal is synced before it is reported, and its number is never sent again. A recovery may lose
the refusal, and the name would then be paid beside its replacement. Such a line is outside the
chain: the link before it is the file's id, and no line follows from it.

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

A recovery keeps only a first part of the log, so it may forget bindings. Each binding and each
payment therefore names the timeline in which the file was last checked, and the cluster refuses it
in a later one. Before it sends either, and before it believes an answer, the logbook asks for the
timeline. If that has changed, it checks the file as an opening does, and takes back the stars of
what is lost.

A star may be of a binding that a recovery lost, and that a copy then made anew. So after any
recovery or restore, an opening first uses one more number, that timeline's mark. The ledger keeps
used numbers for ever. The heading's stamp holds the mark of the home, in which the file was made,
the sum of the marks that the file has seen, and a checksum. If the ledger's marks have another sum,
a copy may have gone on after a recovery, and the stars do not count. The stamp is written before
the mark is sent, so it also keeps the earlier sum, without that mark, until there is a new star.

A recovery may also keep a copy's binding in place of one that has a star here, and some replicas
may show it while others call it too old. So an opening that goes by a star first uses the group's
pledge, a number that is made from its link, and starts again. A file that lacks the group of a
pledge is refused. An opening looks for pledges again after its mark, so of two that run at once,
one sees the other's pledge or mark.

A retired client number is shown no pledges. If there has been a recovery or a restore since the
file was made, the logbook therefore looks for them in the feed, from its last binding up to each
answer.

A recovery may keep the log of a leader that was cut off. So each batch also names the height of all
that it relies on, and such a leader does not order it. If a number is used without its binding all
the same, only a file with a star over that payment opens, and it keeps the star.

A recovery may lose a retirement too, so the logbook of a retired client number names the timeline
like any other.
"""

import contextlib
import fcntl
import os
import re
import secrets
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, NoReturn, Self

from blake3 import blake3

from .client import Client
from .errors import Conflict, LogbookError, Recovered, Retired, TooOld
from .model import Decision, Operation, Place, Recorded, Transfer, whole, wire_request
from .v1.ledger_pb2 import GetClientResponse

# Far above the number of any name, and exact in any JSON reader.
BINDINGS = 1 << 52
# A binding that names no timeline may outlive a recovery, and stand above another copy's. Each
# recovery can leave one such, so an opening checks this many.
BINDINGS_CHECKED = 8
# Marks and pledges lie from here up to the bindings.
MARKS = 1 << 51
CHECK_DIGITS, NEW_GROUP, SAME_GROUP, STAR, NO_STAR = 8, b"+ ", b"= ", b"*", b" "
REFUSAL = re.compile(rb"(\w{8}) (! (\d+) (\d+) (\d+) (\w+))")

FIND_THEM = "Its payments may have been made: find them in the feed before you pay any again"
# The ledger no longer knows how far a retired client's numbers went, so nothing shows that the file
# is current. `Retired` would be a licence to pay under another number.
UNKNOWN_NAME = (
    "the operator has retired the logbook's client number, so it takes no new name. If this file "
    "is an old copy or was emptied, the payment may have been made: look for it in the feed before "
    "you pay it under another number"
)
RETIRED_UNBOUND = (
    "the operator has retired the logbook's client number, and a recovery has lost this name's "
    "binding. The payment may have been made: look for it in the feed before you pay it under "
    "another number"
)
OVERTAKEN = "a recovery came while the logbook checked this answer: send the payment again"


class Line(NamedTuple):
    seq: int
    link: str
    star_offset: int
    has_star: bool = False


class Known(NamedTuple):
    """What the ledger has of the file, until its timeline ends."""

    # How often the file has been checked against the ledger.
    openings: int
    # How many groups are bound.
    bound: int = 0
    # Of the claim and those bindings, the one that stands last in the log.
    anchor: Recorded | None = None
    # The timeline in which the ledger had them.
    timeline: int = 0
    # How many groups keep their stars though they may not be bound, since the ledger has a payment.
    paid: int = 0
    # Whether the client number was retired when the file was checked.
    is_retired: bool = False
    # The height at which it was checked.
    height: int = 0
    # The sum of the marks in the stamp then.
    marks: int = 0
    # Whether the retirement may hide a copy's pledge.
    may_hide_pledges: bool = False

    def with_request(self, recorded: Recorded) -> Self:
        if self.anchor and self.anchor.decision.place > recorded.decision.place:
            return self
        return self._replace(anchor=recorded)


def _mark_of(cluster: bytes, timeline: int) -> int:
    """Even, so that no two marks share a range. A restore makes a new cluster."""
    return MARKS + 2 * int(blake3(f"{cluster.hex()} {timeline}".encode()).hexdigest()[:12], 16)


def _pledge_of(group: Line) -> int:
    """Odd, which tells it from a mark."""
    return MARKS + 2 * int(group.link[:12], 16) + 1


def _is_pledge(seq: int) -> bool:
    return MARKS <= seq < BINDINGS and seq % 2 == 1


def _stamp(id: str, home: int, earlier: int, marks: int) -> bytes:
    fields = f" {home:016x} {earlier:016x} {marks:016x} "
    return (fields + blake3((id + fields).encode()).hexdigest()[:CHECK_DIGITS]).encode()


class Logbook:
    """Maps the application's names for its payments to the sequence numbers of one client number.

    A name is synced to the file before anything is sent, and keeps its number ever after. So an
    application that does not know how far it got simply starts again: the ledger answers what it
    has already applied with the first outcome, and applies the rest. Nothing else may ever use
    the client number. When no old name can come up again, start a new file with a new one.

    If a copy of the file is used too, the first that takes a new name goes on. Any new name of the
    other is a `LogbookError`.

    If the operator has retired the client number, the ledger still says what became of the names
    in the file. Any other name is a `LogbookError`.
    """

    def __init__(self, client: Client, number: int, path: str | os.PathLike[str]) -> None:
        # A signal handler may close the logbook while its own thread holds the lock.
        self._client, self._number, self._lock = client, whole(number), threading.RLock()
        self._path, self._pid, self._is_retired = path, os.getpid(), False
        self._seqs = dict[bytes, int]()
        self._refusals = dict[int, Decision]()
        # The last line of each group.
        self._groups = list[Line]()
        # The last group takes more names until its binding is first sent.
        self._is_group_open = False
        self._known = Known(openings=0)
        # For one value of `Known.openings`, the height below which the feed has been checked.
        self._feed_checked = (0, 0)
        # Where the next line goes. Whatever follows is torn.
        self._length = 0
        # The stamp. A file that has just been made has no home until the ledger has named one.
        self._home: int | None = None
        self._earlier = self._marks = 0
        self._has_failed = False
        # A forked child would inherit a buffer, and write it out when it closes the file.
        self._file = open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b", buffering=0)
        try:
            self._load(Path(path))
            self._learn(self._known, self._open(self._known))
        except BaseException:
            self.close()
            raise

    def _load(self, path: Path) -> None:
        """Reads the names, and makes the file durable."""
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LogbookError(f"another process is using {path}") from None
        owner = f"member {self._client.member} client {self._number}"
        prefix, data = f"kestrel logbook v4 {owner} id ".encode(), path.read_bytes()
        if not (data.startswith(prefix) or prefix.startswith(data)):
            raise LogbookError(f"{path} is not a version 4 logbook of {owner}")
        data = data[: data.rfind(b"\n") + 1]
        new_id = secrets.token_hex(16)
        heading = b"" if data else prefix + new_id.encode() + _stamp(new_id, 0, 0, 0) + b"\n"
        # This also syncs what the last process wrote just before it died.
        self._write(heading)
        directory = os.open(path.absolute().parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

        first, *lines = (data + heading)[len(prefix) : -1].split(b"\n")
        parts = re.fullmatch(rb"(\w+)(((?: [0-9a-f]{16}){3}) \w+)", first)
        fields = [int(it, 16) for it in parts[3].split()] if parts else []
        if not parts or parts[2] != _stamp(parts[1].decode(), *fields):
            raise LogbookError(f"line 1 of {path} is damaged. {FIND_THEM}")
        self._id, self._stamp_offset = parts[1].decode(), len(prefix) + len(parts[1])
        self._home, self._earlier, self._marks = fields[0] if data else None, fields[1], fields[2]
        self._length = len(prefix) + len(first) + 1
        for nth, line in enumerate(lines, 1):
            start, rest = line[: CHECK_DIGITS + 1], line[CHECK_DIGITS + 1 :]
            link = self._link(rest)
            is_sound = start in (link[:CHECK_DIGITS].encode() + it for it in (STAR, NO_STAR))
            if is_sound and rest[len(NEW_GROUP) :] not in self._seqs:
                self._enter(rest, link, start.endswith(STAR))
            # A power cut may spoil the last. If it was bound, the ledger refuses the file.
            elif not self._read_refusal(line) and nth < len(lines):
                raise LogbookError(f"line {nth + 1} of {path} is damaged. {FIND_THEM}")
        # The last process may have sent its binding.
        self._is_group_open = False

    def _refusal_check(self, rest_of_line: bytes) -> bytes:
        return blake3(self._id.encode() + rest_of_line).hexdigest()[:CHECK_DIGITS].encode()

    def _read_refusal(self, line: bytes) -> bool:
        """Takes in the next line, if it is a sound refusal."""
        parts = REFUSAL.fullmatch(line)
        if not parts or parts[1] != self._refusal_check(parts[2]):
            return False
        place = Place(int(parts[4]), int(parts[5]))
        self._length += len(line) + 1
        self._refusals[int(parts[3])] = Decision(place, parts[6].decode())
        return True

    def _record_refusal(self, seq: int, decision: Decision) -> None:
        height, position = decision.place
        rest = f"! {seq} {height} {position} {decision.refusal}".encode()
        line = self._refusal_check(rest) + NO_STAR + rest
        with self._lock:
            if seq in self._refusals:
                return
            self._require_open()
            try:
                self._write(line + b"\n")
                self._read_refusal(line)
            except BaseException:
                self.close()
                raise

    def _decide(self, known: Known, seq: int, operation: Operation) -> Decision:
        """A name that was refused is only looked up, since a recovery may have lost the refusal."""
        refusal = self._refusals.get(seq)
        if not refusal:
            return self._send(known, seq, operation)
        try:
            found = self._client.status(self._number, seq, "linearizable")
        except Retired:
            return refusal
        if found and wire_request(seq, found.operation) != wire_request(seq, operation):
            raise Conflict
        return found.decision if found else refusal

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
            f"{self._number}. {FIND_THEM}. Go on with the copy that was last in use, or with a new "
            "file and a new client number"
        )

    def _send(self, known: Known | None, seq: int, operation: Operation) -> Decision:
        """Sends a request that relies on all that is `known`."""
        if not known:
            return self._client.submit(self._number, seq, operation)
        height = max(known.height, known.anchor.decision.place.height if known.anchor else 0)
        return self._client._submit_in(known.timeline, self._number, seq, operation, height)

    def _remark(self, known: Known, seq: int, reference: str) -> Known:
        remark = Transfer(0, 0, 0, reference)
        try:
            # A claim relies on nothing before it.
            decision = self._send(None if seq in (0, BINDINGS) else known, seq, remark)
        except Conflict:
            raise self._behind() from None
        return known.with_request(Recorded(self._number, seq, remark, decision))

    def _open(self, before: Known) -> Known:
        """Checks that the client number is this file's, and the file has all the ledger has."""
        reply = self._used()
        timeline, (last_bound, last_used, marks) = reply.timeline, self._last_bound(reply)
        pledges = self._check_pledges(reply)
        here = _mark_of(self._client._profile.cluster, timeline)
        is_exempt = not timeline and self._home in (None, here)
        due = 0 if marks is None or here in marks or is_exempt else here
        # The stamp is written before the mark is sent, so it may be ahead of the ledger.
        sums = [] if marks is None else [sum(marks), sum(marks) + due]
        paid = self._check_payments(last_bound, last_used, sums)
        stamped = sums[-1] if sums else self._marks
        known = Known(
            before.openings + 1,
            timeline=timeline,
            paid=paid,
            is_retired=reply.retired,
            height=reply.height,
            may_hide_pledges=reply.retired and self._home != here,
        )
        known = self._check_bindings(known._replace(marks=stamped), last_bound, sums)
        # A lookup names no timeline, so the binding may be from after a recovery.
        if known.anchor and not self._is_kept(known):
            return self._open(before)
        # With no anchor, only a star shows that these groups are bound.
        if due and known.bound and not known.anchor:
            pledge = _pledge_of(self._groups[known.bound - 1])
            if pledge not in pledges:
                self._use(known, pledge)
                return self._open(before)
        # A binding stands for the file's id too.
        known = known if known.bound else self._claim(known)
        with self._lock:
            # If another thread has moved on, this result will be dropped.
            if not sums or self._known is not before:
                return known
            home = here if self._home is None else self._home
            # A sum that the stamp has dropped must not come back.
            earlier = sums[0] if self._stars_count(sums[:1]) else stamped
            self._restamp(home, earlier, stamped, max(known.bound, paid))
        if not due:
            return known
        if not (marked := self._use(known, due)):
            return self._open(before)
        self._check_pledges(self._used())
        return marked

    def _use(self, known: Known, seq: int) -> Known | None:
        """Sends a mark or a pledge. `None` after a recovery or a retirement."""
        try:
            return self._remark(known, seq, f"logbook {self._id}")
        except Retired:
            return None
        except Recovered:
            if self._is_kept(known):
                raise
            return None

    def _check_pledges(self, reply: GetClientResponse) -> set[int]:
        """The ledger's pledges. Raises if one is of a group that the file lacks."""
        pledges = {it.first for it in reply.used if _is_pledge(it.first)}
        self._require_own(pledges)
        return pledges

    def _require_own(self, pledges: set[int]) -> None:
        with self._lock:
            if pledges and pledges.difference(map(_pledge_of, self._groups)):
                raise self._behind()

    def _check_feed(self, known: Known, below: int) -> None:
        """Raises if a copy may have paid below this height, behind a pledge that is now hidden.

        Such a pledge follows the anchor, since this file's groups are bound no further after it.
        """
        if not known.may_hide_pledges:
            return
        if not known.anchor:
            raise TooOld
        openings, checked = self._feed_checked
        start = max(known.anchor.decision.place.height, checked * (openings == known.openings))
        if start >= below:
            return
        # The cursor of now is at the start of a block, so its index only names the timeline.
        feed = self._client.feed(Place(start, self._client.feed().cursor.position))
        while feed.cursor.height < below:
            sent = [it.sent for it in feed.next() if it.sent and it.sent.client == self._number]
            self._require_own({it.seq for it in sent if _is_pledge(it.seq)})
            if not self._is_kept(known):
                raise LogbookError(OVERTAKEN)
            self._feed_checked = known.openings, feed.cursor.height

    def _restamp(self, home: int, earlier: int, marks: int, bound: int) -> None:
        """The new stamp vouches for all stars, so those above `bound` must be gone before it."""
        if (home, earlier, marks) != (self._home, self._earlier, self._marks):
            # A mark that the stamp lacks would shut the file out.
            self._require_open()
            with self._writing() as file:
                for line in self._groups[bound:]:
                    os.pwrite(file, NO_STAR, line.star_offset)
                os.fsync(file)
                os.pwrite(file, _stamp(self._id, home, earlier, marks), self._stamp_offset)
                os.fsync(file)
        self._unstar_above(bound)
        self._home, self._earlier, self._marks = home, earlier, marks

    @contextlib.contextmanager
    def _writing(self) -> Iterator[int]:
        """After a failure, a sync may succeed without the lost bytes. So the logbook stops."""
        try:
            yield self._file.fileno()
        except OSError:
            self._has_failed = True
            self.close()
            raise

    def _stars_count(self, sums: list[int]) -> bool:
        return self._earlier in sums or self._marks in sums

    def _claim(self, known: Known) -> Known:
        try:
            # The second starts the range of the bindings, so that no limit stops an open logbook.
            for seq in [0] if self._seqs else [0, BINDINGS]:
                known = self._remark(known, seq, f"logbook {self._id}")
        except Retired:
            raise LogbookError(UNKNOWN_NAME) from None
        except TooOld:
            # The ledger no longer knows whose the claim was, but names follow only a won claim.
            if not self._seqs:
                raise self._behind() from None
        return known

    def _check_payments(self, last_bound: int, last_used: int, sums: list[int]) -> int:
        """If a number is used that is not bound, the group whose star shows that it is ours."""
        with self._lock:
            if last_used <= (self._groups[last_bound - 1].seq if last_bound else 0):
                return 0
            for nth, line in enumerate(self._groups, 1):
                if line.seq >= last_used and line.has_star and self._stars_count(sums):
                    return nth
        raise self._behind()

    def _check_bindings(self, unbound: Known, last_bound: int, sums: list[int]) -> Known:
        """Only reads. After a recovery, a binding that was sent again would be recorded anew.

        The stars count if the stamp has one of these `sums`. A retired client number has none.
        """
        known = unbound
        for nth in range(last_bound, 0, -1):
            if known.bound - nth >= BINDINGS_CHECKED:
                break
            try:
                found = self._client.status(self._number, BINDINGS + nth, "linearizable")
            except Retired:
                found = None
            except TooOld:
                # The ledger can no longer compare, so the file must know that it won.
                with self._lock:
                    has_star = self._groups[nth - 1].has_star
                    if known.bound or (has_star and self._stars_count(sums)):
                        return known._replace(bound=known.bound or nth)
                if sums:
                    raise self._behind() from None
                # A retired client's unused numbers are too old too, but this one was used.
                if has_star:
                    break
                continue
            if not found:
                # The client number was retired first, or a recovery has just lost it.
                known = unbound
            elif found.operation == Transfer(0, 0, 0, self._binding(nth)):
                known = known.with_request(found)._replace(bound=known.bound or nth)
            else:
                self._unstar_above(0)
                raise self._behind()
        return known

    def _used(self) -> GetClientResponse:
        return self._client._used(self._number)

    def _last_bound(self, reply: GetClientResponse) -> tuple[int, int, list[int] | None]:
        """The last group that may be bound with no gap, the last name used, and the marks.

        Raises if the file lacks a used number.
        """
        if reply.retired:
            if not self._seqs:
                raise LogbookError(UNKNOWN_NAME)
            self._is_retired = True
            # This finds most old copies, but an unused number says nothing of those after it.
            for seq in len(self._seqs) + 1, BINDINGS + len(self._groups) + 1:
                with contextlib.suppress(Retired, TooOld):
                    if self._client.status(self._number, seq, "linearizable"):
                        raise self._behind()
            return len(self._groups), 0, None
        last, marks = BINDINGS, list[int]()
        for it in reply.used:
            if MARKS <= it.first == it.last < BINDINGS:
                if it.first % 2 == 0:
                    marks.append(it.first)
                continue
            if it.last > (len(self._seqs) if it.first < BINDINGS else BINDINGS + len(self._groups)):
                raise self._behind()
            if BINDINGS <= it.first <= last + 1:
                last = it.last
        last_used = max((it.last for it in reply.used if it.first < MARKS), default=0)
        return last - BINDINGS, last_used, marks

    def _binding(self, nth: int) -> str:
        """Closes a group, counted from 1, and gives the reference of its binding."""
        with self._lock:
            if self._is_group_open and nth == len(self._groups):
                # After a failed write, the file may have one more name in this group.
                self._require_open()
                self._is_group_open = False
            return f"logbook names {self._groups[nth - 1].link[:32]}"

    def _bind_next(self, known: Known) -> Known | None:
        """`None` after a recovery. Threads may do this at once: they send the same request."""
        nth = known.bound + 1
        try:
            return self._remark(known, BINDINGS + nth, self._binding(nth))._replace(bound=nth)
        except Recovered:
            if self._is_kept(known):
                raise
            return None

    def _is_kept(self, known: Known) -> bool:
        """False if a recovery may have lost any binding."""
        reply = self._used()
        return (reply.timeline, reply.retired) == (known.timeline, known.is_retired)

    def _reopen(self, before: Known) -> None:
        try:
            self._learn(before, self._open(before))
        except LogbookError:
            # The file may yet grow until it seems to have all the numbers that are used.
            self._unstar_above(0)
            raise

    def _unstar_above(self, bound: int) -> None:
        """Synced, since past retention nothing else shows that these groups are not bound."""
        with self._lock:
            starred = [n for n in range(bound, len(self._groups)) if self._groups[n].has_star]
            for n in starred:
                self._groups[n] = self._groups[n]._replace(has_star=False)
            if starred and not self._file.closed:
                with self._writing() as file:
                    for n in starred:
                        os.pwrite(file, NO_STAR, self._groups[n].star_offset)
                    os.fsync(file)

    def _learn(self, before: Known, after: Known) -> None:
        """Moves on from `before`, unless another thread has."""
        with self._lock:
            if self._known is not before or after is before:
                return
            self._known = after
            # While the client number is retired, nothing shows which stars are of lost bindings.
            if after.openings > before.openings and not after.is_retired:
                self._unstar_above(max(after.bound, after.paid))
            # Another thread may have written a new stamp, which would vouch for a lost binding.
            # A retired client number is shown no marks, so no stamp can vouch for a new star.
            if after.bound and after.marks == self._marks and not after.is_retired:
                self._star(after.bound)

    def _star(self, nth: int) -> None:
        """The ledger must have the stamp's last mark.

        It is not synced, since a star that is lost is written again at the next opening.
        """
        last = self._groups[nth - 1]
        if self._file.closed and self._earlier != self._marks:
            return
        if self._home is not None and not last.has_star:
            # A ledger without that mark may have a copy's binding of this group.
            self._restamp(self._home, self._marks, self._marks, len(self._groups))
        self._groups[nth - 1] = last._replace(has_star=True)
        if not self._file.closed:
            with self._writing() as file:
                os.pwrite(file, STAR, last.star_offset)

    def _confirm(self, seq: int) -> Known:
        """Waits until the ledger says that the name of `seq` is bound."""

        def covers(known: Known) -> bool:
            return known.bound > 0 and seq <= self._groups[known.bound - 1].seq

        while True:
            before = self._known
            # Look first. The binding of a copy that has lost would take a number of the winner's.
            after = before if self._is_kept(before) else None
            if after and not covers(after):
                try:
                    after = self._bind_next(after)
                except Retired:
                    self._check_feed(before, before.height)
                    # That was said of the binding. This raises it again if it is true of `seq`.
                    self._client.status(self._number, seq, "linearizable")
                    raise LogbookError(RETIRED_UNBOUND) from None
            if not after:
                self._reopen(before)
                continue
            self._learn(before, after)
            if self._has_failed:
                self._require_open()
            if covers(after):
                return after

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
            self.close()
            self._seqs.pop(name, None)
            raise

    def _write(self, data: bytes) -> None:
        """Puts `data`, if there is any, in place of all that follows the last sound line."""
        if data:
            self._file.truncate(self._length)
            self._file.seek(self._length)
        while data:
            data = data[self._file.write(data) :]
        os.fsync(self._file.fileno())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Lets another process open the file."""
        # After a fork, the lock may belong to a thread that is gone.
        if os.getpid() != self._pid:
            return self._file.close()
        with self._lock, contextlib.closing(self._file):
            if not self._file.closed:
                # Closing is not enough, since a child shares the file's lock.
                fcntl.flock(self._file, fcntl.LOCK_UN)

    def seq(self, name: str) -> NoReturn:
        """Withdrawn. Only `submit` keeps a payment that is on its way from outliving a recovery."""
        raise LogbookError(
            "a logbook gives out no numbers, since a payment that it does not send itself could be "
            "made twice after a recovery: use Logbook.submit, which gives the name the same number"
        )

    def _bind(self, name: str) -> tuple[int, Known]:
        """The number of `name`, once the ledger says that it is bound."""
        seq = self._number_of(name)
        return seq, self._confirm(seq)

    def _number_of(self, name: str) -> int:
        key = name.encode()
        if not 1 <= len(key) <= 256 or "\n" in name:
            raise ValueError("a payment's name is one line of 1 to 256 bytes")
        # A child shares the file and its lock, but not the memory.
        if os.getpid() != self._pid:
            raise LogbookError("a logbook cannot be used after a fork: open one in each process")
        with self._lock:
            if key not in self._seqs:
                self._add(key)
            return self._seqs[key]

    def submit(self, name: str, operation: Operation) -> Decision:
        """Sends `operation` under the number of `name`, which is one line of up to 256 bytes.

        Calling it again is always safe. A name that was refused is never sent again.
        """
        seq, known = self._bind(name)
        while True:
            answer: Decision | Recovered
            try:
                answer = self._decide(known, seq, operation)
            except Recovered as error:
                answer = error
            except (Conflict, Retired):
                self._check_feed(known, known.height)
                raise
            sent_after, known = known, self._confirm(seq)
            # Otherwise the recovery may have lost this answer too.
            if known.openings == sent_after.openings:
                if isinstance(answer, Recovered):
                    raise answer
                self._check_feed(known, answer.place.height)
                if not answer.settled:
                    self._record_refusal(seq, answer)
                return answer

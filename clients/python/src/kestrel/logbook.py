"""Named payments that survive a crash.

Each name has a sequence number, by its position in the file, and a payment id that is made from the
name. The number keeps this file from paying the name twice, for ever. The id keeps any copy of the
file from paying it under another number.

A gateway finds an id only in the retained history. So before it sends, the logbook reads the
ledger's checksums of the ids under its client number. If they are those of the file, no name was
paid under another number up to that height, and the payments name it as `since`.

A new name is written only after that check. So a name in the file is one that it may have sent.
"""

import bisect
import contextlib
import os
import threading
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NoReturn, Self

from . import model
from .client import Client
from .errors import (
    Conflict,
    Invalid,
    KestrelError,
    LogbookError,
    Recovered,
    Retired,
    TooOld,
    Unknown,
)
from .logbook_file import CONVERSION, FIND_THEM, REFUSAL, TIMELINE, WITH_ID, WITHOUT_ID, LogbookFile
from .logbook_v4 import MARKS
from .model import Decision, Operation, Recorded, whole
from .v1.ledger_pb2 import GetClientResponse, SeqRange
from .v1.operation_pb2 import Request
from .validity import flaw_in

OPERATOR = 0
# An equal one can take effect again later, so only an id tells the two apart. It needs rules 5.
RECURRING_COMMANDS = {
    *("set_frozen", "set_blocked", "set_overdraft", "set_debit_cap", "set_limits"),
    *("set_offer_limit", "set_policy", "set_settlement_model", "set_bic", "set_presence"),
    "release_holds",
}
COMMAND_ID_RULES = 5
BATCH_REQUESTS_MAX = 1024
# A round is one check, and then batches that are sent together. Rounds grow only while they are
# brief, since a longer one saves little and lets its `since` go stale.
ROUND_BATCHES_MAX, BRIEF_ROUND_S = 16, 2.0

# The ledger no longer knows how far a retired client's numbers went, so nothing shows that the file
# is current. `Retired` would be a licence to pay under another number.
UNKNOWN_NAME = (
    "the operator has retired the logbook's client number, so it takes no new name. If this file "
    "is an old copy or was emptied, the payment may have been made: look for it in the feed before "
    "you pay it under another number"
)

LOST_OLD_NAME = (
    "the outcome is unknown: release 0.1.0 sent this name, a recovery has lost that, and a copy of "
    "the logbook may have paid it since. It is never sent again. Look for it in the feed before "
    "you pay it under another name"
)
LOST_NAME = (
    "a recovery or a restore may have lost this name's outcome, so it was not sent. "
    "Submit it again unless you have replaced the payment"
)

# What takes the number of a refusal that a recovery has lost.
FILLER = model.Transfer(0, 0, 0, "logbook: refused before a recovery")

End = Decision | KestrelError


class Logbook:
    """Maps the application's names for its payments to the sequence numbers of one client number.

    A name is synced to the file before anything is sent, and keeps its number ever after. So an
    application that does not know how far it got simply starts again: the ledger answers what it
    has already applied with the first outcome, and applies the rest. Nothing else may ever use
    the client number. When no old name can come up again, start a new file with a new one.

    If a copy of the file is used too, the first that pays a new name goes on. Any new name of the
    other is a `LogbookError`.

    If the operator has retired the client number, the ledger still says what became of the names
    in the file. Any other name is a `LogbookError`.
    """

    def __init__(self, client: Client, number: int, path: str | os.PathLike[str]) -> None:
        # A signal handler may close the logbook while its own thread holds the lock.
        self._client, self._number, self._lock = client, whole(number), threading.RLock()
        self._file = LogbookFile(Path(path), client.member, self._number)
        try:
            self._open()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Lets another process open the file."""
        # After a fork, the lock may belong to a thread that is gone.
        with contextlib.nullcontext() if self._file.is_forked() else self._lock:
            self._file.close()

    def seq(self, name: str) -> NoReturn:
        """Withdrawn. Only `submit` keeps a payment that is on its way from outliving a recovery."""
        raise LogbookError(
            "a logbook gives out no numbers, since a payment that it does not send itself could be "
            "made twice after a recovery: use Logbook.submit, which gives the name the same number"
        )

    def submit(self, name: str, operation: Operation) -> Decision:
        """Sends `operation` under the number of `name`, which is one line of up to 256 bytes.

        Calling it again is always safe. A name that was refused is never sent again.

        If an earlier run had this name, and a recovery has left no outcome of it, the first call
        raises `Recovered` and sends nothing. Call it again unless you have replaced the payment.
        In `submit_many`, the lost refusals beside such a name wait for that next call too.
        """
        [end] = self.submit_many([(name, operation)])
        if isinstance(end, KestrelError):
            raise end
        return end

    def submit_many(self, payments: Iterable[tuple[str, Operation]]) -> list[End]:
        """As `submit` for any number of names, with one sync. It gives each one's result.

        A malformed payment is `Invalid` by itself, and takes no number.
        If the call raises, some may have been paid: call it again.
        """
        named = list(payments)
        flaws = [_flaw_of(operation) for _, operation in named]
        sound = [it for it, flaw in zip(named, flaws, strict=True) if flaw is None]
        ends = iter(self._send_in_rounds(self._enter(sound)))
        return [next(ends) if flaw is None else Invalid(flaw) for flaw in flaws]

    def _send_in_rounds(self, requests: Sequence[Request]) -> list[End]:
        ends, batches = list[End](), 1
        while (first := len(ends)) < len(requests):
            part, began = requests[first : first + batches * BATCH_REQUESTS_MAX], time.monotonic()
            ends += self._settle(part, self._check())
            self._record_refusals(part, ends[first:])
            is_brief = time.monotonic() - began < min(BRIEF_ROUND_S, self._client._deadline_s / 4)
            batches = min(2 * batches, ROUND_BATCHES_MAX) if is_brief else max(batches // 2, 1)
        return ends

    def _open(self) -> None:
        reply, file = self._all_used(), self._file
        # The last timeline in which the payments of release 0.1.0 were found to be this file's.
        self._judged_timeline = 0
        # How many names the file held when the ledger last showed it to be current.
        self._names_checked = len(file.seqs)
        if reply.retired and not file.seqs:
            raise LogbookError(UNKNOWN_NAME)
        if not self._is_current(reply):
            raise self._behind()
        if not reply.retired:
            return
        # This finds most old copies, but an unused number says nothing of those after it.
        with contextlib.suppress(Retired, TooOld):
            if self._client.status(self._number, len(file.seqs) + 1, "linearizable"):
                raise self._behind()
        if old := file.old:
            if old.compare_bindings(self._client, self._number, len(old.groups) + 1) is False:
                raise self._behind()

    def _check(self) -> GetClientResponse | None:
        """The ledger's height and timeline, unless the file is behind it."""
        names = len(self._file.seqs)
        if self._is_current(reply := self._all_used()):
            if reply.retired:
                return reply
            with self._lock:
                if self._write_names(reply.timeline, names):
                    # A signal handler may have closed it meanwhile.
                    self._file.require_open()
                    self._names_checked = max(self._names_checked, names)
                    return reply
        self._names_checked = 0
        return None

    def _write_names(self, timeline: int, last: int) -> bool:
        """Makes the new names durable, unless a copy has meanwhile used the number of a command.

        No id would tell the copy's command from an equal one, whose caller would be told of an
        earlier effect.
        """
        commands = self._file.unsent_commands(last)
        lines, are_free = self._file.write_names_in(timeline, last), not commands
        try:
            if commands:
                again = self._all_used()
                are_free = not again.retired and not any(_is_used(it, again) for it in commands)
        finally:
            if not are_free:
                self._file.take_back(lines)
        return are_free

    def _all_used(self) -> GetClientResponse:
        """Every range that was used by the answer's height."""
        reply = self._client._used(self._number)
        used = list(reply.used)
        while reply.truncated:
            page = self._client._used(self._number, below=used[0].first)
            if page.timeline != reply.timeline or page.retired:
                return self._all_used()
            if not page.used or page.used[-1].first >= used[0].first:
                raise Unknown("a replica gave a page of used numbers that is not below the last")
            # Its highest range may have grown into higher ones meanwhile.
            joined = bisect.bisect_right(used, page.used[-1].last, key=lambda it: it.first)
            used[:joined], reply.truncated = page.used, page.truncated
        reply.ClearField("used")
        reply.used.extend(used)
        self._commands_have_ids = reply.rules >= COMMAND_ID_RULES
        return reply

    def _is_current(self, reply: GetClientResponse) -> bool:
        """Whether each used number has the id of this file's name for it."""
        file = self._file
        used = file.old.names_in(reply.used) if file.old else reply.used
        with self._lock:
            file.require_open()
            if file.old and file.needs_conversion:
                if reply.retired:
                    # A retirement hides the marks and the pledges that follow a recovery.
                    return not reply.timeline
                if not file.old.has_won(self._client, self._number, reply.used):
                    return False
                # A lookup names no timeline, so it may be from after a recovery.
                if (again := self._client._used(self._number)).timeline != reply.timeline:
                    return self._is_current(again)
                if any(it.id_sum for it in used):
                    return False
                file.append(
                    [(CONVERSION, b" ".join(b"%d %d" % (it.first, it.last) for it in used))]
                )
            elif file.old and reply.timeline != self._judged_timeline and not reply.retired:
                if not file.old.has_won(self._client, self._number, self._used_without_ids(reply)):
                    return False
            self._judged_timeline = reply.timeline
            differing = [it for it in used if file.id_sum(it.first, it.last) != it.id_sum]
            self._convert_late_payments(differing)
            return all(file.id_sum(it.first, it.last) == it.id_sum for it in differing)

    def _old_names_in(self, used: Sequence[SeqRange]) -> Iterable[int]:
        old = self._file.old
        last_old = old.groups[-1].seq if old and old.groups else 0
        return (seq for it in used for seq in range(it.first, min(it.last, last_old) + 1))

    def _used_without_ids(self, reply: GetClientResponse) -> list[SeqRange]:
        """What no checksum shows to be this file's: the last such name, marks and bindings."""
        seqs = (it for it in self._old_names_in(reply.used) if not self._file.ids[it])
        last = max(seqs, default=0)
        return [SeqRange(first=last, last=last), *(it for it in reply.used if it.first >= MARKS)]

    def _convert_late_payments(self, used: Sequence[SeqRange]) -> None:
        """Notes those that release 0.1.0 sent, and the ledger recorded after the conversion."""
        file, late = self._file, list[bytes]()
        for seq in (it for it in self._old_names_in(used) if file.ids[it]):
            with contextlib.suppress(Retired, TooOld):
                found = self._client.status(self._number, seq, "linearizable")
                if found and self._is_old_payment(found):
                    late.append(b"%d %d" % (seq, seq))
        if late:
            file.append([(CONVERSION, b" ".join(late))])

    def _is_old_payment(self, found: Recorded) -> bool:
        """Whether release 0.1.0 sent it for this file's name of that number."""
        if found.payment_id or not self._file.old:
            return False
        return self._file.old.has_bound(self._client, self._number, found.seq)

    def _behind(self) -> LogbookError:
        return LogbookError(
            f"{self._file.path} was emptied or is an old copy, or something else has used client "
            f"number {self._number}. {FIND_THEM}. Go on with the copy that was last in use, or "
            "with a new file and a new client number"
        )

    def _enter(self, payments: Sequence[tuple[str, Operation]]) -> list[Request]:
        """Gives each payment its number and its id."""
        if self._file.is_forked():
            raise LogbookError("a logbook cannot be used after a fork: open one in each process")
        named = [(name.encode(), model.wire_request(0, operation)) for name, operation in payments]
        if not all(1 <= len(name) <= 256 and b"\n" not in name for name, _ in named):
            raise ValueError("a payment's name is one line of 1 to 256 bytes")
        with self._lock:
            file = self._file
            file.require_open()
            kinds = [(_kind_of(it, self._commands_have_ids), name) for name, it in named]
            file.add_names([it for it in kinds if it[1] not in file.seqs])
            for (name, request), (kind, _) in zip(named, kinds, strict=True):
                request.seq = file.seqs[name]
                if (id := file.ids[request.seq]) and kind == WITH_ID:
                    request.payment_id = id
        return [request for _, request in named]

    def _settle(
        self, requests: Sequence[Request], checked: GetClientResponse | None, is_retry: bool = False
    ) -> list[End]:
        """Sends them until each has an end that a recovery or a stale `since` does not explain."""
        ends = self._attempt(requests, checked)
        retried = (Recovered,) if is_retry else (Recovered, TooOld)
        doubtful = [
            nth
            for nth, end in enumerate(ends)
            if isinstance(end, retried) and end.args != (LOST_NAME,)
        ]
        if checked and doubtful:
            # A name may come twice, and one batch may have had it refused before a recovery.
            self._record_refusals(requests, ends)
            again = self._check()
            is_same = again is not None and again.timeline == checked.timeline
            if not (is_same and is_retry):
                later = self._settle([requests[nth] for nth in doubtful], again, is_same)
                for nth, end in zip(doubtful, later, strict=True):
                    ends[nth] = end
        # A gateway turns away the operator's whole batch for a command that only it can judge.
        if self._client.member == 0 and len(requests) > 1:
            ends = [
                self._settle([request], checked, is_retry)[0] if isinstance(end, Invalid) else end
                for request, end in zip(requests, ends, strict=True)
            ]
        # A conflict may be with a copy's payment under that number, and then says nothing.
        return [
            self._look_up(request, is_current=False) if isinstance(end, Conflict) else end
            for request, end in zip(requests, ends, strict=True)
        ]

    def _attempt(self, requests: Sequence[Request], checked: GetClientResponse | None) -> list[End]:
        """A file that is behind sends nothing. Nor is a refused name sent again, since a recovery
        may have lost the refusal, and the name would be paid beside its replacement. Its number is
        then filled, so that it is no gap.
        """
        if not checked:
            return [self._look_up(it, is_current=False) for it in requests]
        ends, sent, fillers = dict[int, End](), dict[int, Request](), set[int]()
        reported = self._report_recovered(requests, checked)
        for nth, request in enumerate(requests):
            seq = request.seq
            if doubt := self._doubt_about(request, checked):
                end = self._look_up(request, is_current=False)
                ends[nth] = LogbookError(doubt) if isinstance(end, LogbookError) else end
            elif seq in reported:
                ends[nth] = Recovered(LOST_NAME)
            elif seq not in self._file.refusals:
                sent[nth] = request
            elif reported and self._needs_filler(seq, checked):
                # Fillers between unsent numbers could use up the member's ranges.
                ends[nth] = Recovered(LOST_NAME)
            elif self._needs_filler(seq, checked):
                sent[nth] = model.wire_request(seq, FILLER)
                if id := self._file.ids[seq]:
                    sent[nth].payment_id = id
                fillers.add(nth)
        timeline, height = checked.timeline, checked.height
        answers = self._client._send(
            self._number, [*sent.values()], timeline, height, height, BATCH_REQUESTS_MAX
        )
        ends.update(it for it in zip(sent, answers, strict=True) if it[0] not in fillers)
        return [
            ends.get(nth) or self._look_up(it, is_current=True) for nth, it in enumerate(requests)
        ]

    def _doubt_about(self, request: Request, checked: GetClientResponse) -> str | None:
        """Why nothing shows whether a copy of the file has paid this name, if that is so."""
        if checked.retired and request.seq > self._names_checked:
            return UNKNOWN_NAME
        is_lost = _is_lost_old_payment(request, checked) and request.seq not in self._file.refusals
        return LOST_OLD_NAME if is_lost else None

    def _report_recovered(
        self, requests: Sequence[Request], checked: GetClientResponse
    ) -> set[int]:
        """Notes the numbers that a recovery may have lost since an earlier run, and gives them."""
        with self._lock:
            lost = {
                it.seq
                for it in requests
                if self._file.is_from_before(checked.timeline, it.seq)
                and not (checked.retired or _is_used(it.seq, checked))
                and not _is_lost_old_payment(it, checked)
            }
            if lost:
                self._file.append([(TIMELINE, b"%d %d" % (checked.timeline, it)) for it in lost])
            return lost

    def _needs_filler(self, seq: int, checked: GetClientResponse) -> bool:
        """The operator has no limit on gaps, and its key may be unable to send a transfer."""
        return not (_is_used(seq, checked) or checked.retired or self._client.member == OPERATOR)

    def _look_up(self, request: Request, is_current: bool) -> End:
        with self._lock:
            if self._file.is_unsent_command(request.seq):
                return self._behind()
        refusal = self._file.refusals.get(request.seq)
        try:
            found = self._client.status(self._number, request.seq, "linearizable")
        except Retired:
            # A retirement hides the checksums, which would show a copy's payment after a recovery.
            if is_current and refusal and self._client._continuity.timeline != 0:
                return LogbookError(UNKNOWN_NAME)
            found = None
        except TooOld as error:
            # Only a recovery or a restore can have let a copy pay a name that was refused.
            if is_current and refusal and self._client._continuity.timeline == 0:
                return refusal
            return error if is_current else self._behind()
        if found and found.operation == FILLER:
            found = None
        id = request.payment_id or None
        if found and (found.payment_id == id or self._is_old_payment(found)):
            is_same = found.operation == model.operation(request)
            return (
                found.decision
                if is_same
                else Conflict("the name was used for a different operation")
            )
        return refusal if refusal and is_current and not found else self._behind()

    def _record_refusals(self, requests: Sequence[Request], ends: Sequence[End]) -> None:
        with self._lock:
            lines = {
                it.seq: (
                    REFUSAL,
                    f"{it.seq} {end.place.height} {end.place.position} {end.refusal}".encode(),
                )
                for it, end in zip(requests, ends, strict=True)
                if isinstance(end, Decision) and end.refusal and it.seq not in self._file.refusals
            }
            if lines:
                self._file.write_names(max(lines))
                self._file.append([*lines.values()])


def _is_used(seq: int, checked: GetClientResponse) -> bool:
    at = bisect.bisect_right(checked.used, seq, key=lambda it: it.first)
    return at > 0 and seq <= checked.used[at - 1].last


def _is_lost_old_payment(request: Request, checked: GetClientResponse) -> bool:
    """Whether release 0.1.0 paid it, and a recovery may have lost that.

    It has no id, so nothing would keep a copy of the file from paying it too.
    """
    is_old = not request.payment_id and _kind_of(request, commands_have_ids=False) == WITH_ID
    return is_old and checked.timeline != 0 and not _is_used(request.seq, checked)


def _flaw_of(operation: Operation) -> str | None:
    try:
        return flaw_in(model.wire_request(0, operation))
    except ValueError as error:
        return str(error)


def _kind_of(request: Request, commands_have_ids: bool) -> bytes:
    match request.WhichOneof("operation"):
        case "accept" | "reject":
            raise ValueError("an answer to an offer is safe to repeat, and needs no logbook")
        case "admin" if request.admin.WhichOneof("command") in RECURRING_COMMANDS:
            return WITH_ID if commands_have_ids else WITHOUT_ID
        case "admin" if not request.admin.HasField("issue"):
            return WITHOUT_ID
    return WITH_ID

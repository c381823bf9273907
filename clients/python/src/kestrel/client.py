"""The handle that applications hold."""

import math
import threading
import time
import uuid
import weakref
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import datetime
from typing import Any, Self

from google.protobuf.message import Message

from . import aliases, errors, model
from .continuity import Continuity, height_of, is_past_retention, warn_unchecked
from .driver import ROUND_PAUSE_S, Driver, M
from .events import FeedPage, FoundPayments, feed_page
from .finality import epoch_of, signers
from .freshness import Freshness
from .model import (
    Accept,
    Account,
    BalancePage,
    Credit,
    Decision,
    FeedEntry,
    LogEntry,
    Member,
    Offer,
    OpenHold,
    Operation,
    Place,
    Recorded,
    Reject,
    Statement,
    Transfer,
    whole,
)
from .outbox import SECOND_LEDGER, End
from .profile import Profile
from .proof import BalanceProof, Receipt
from .reports import Reports
from .signing import MemberKey
from .since import Since, since_time
from .v1 import ledger_pb2, operation_pb2, proof_pb2

# How long a replica waits for news before it sends an empty page of a feed.
FEED_WAIT_S = 1.0
# A gateway could have one call paid twice if two of its copies were dated over 15 s apart by the
# ledger's date. So a call takes a new date only from a certified header, and only this soon.
REDATED_WITHIN_S = 7.0
# A payment that is mistimed after so long a wait says nothing against this machine's clock.
OUTDATED_AFTER_S = 30.0

FINAL_ERRORS: dict[int, tuple[type[errors.KestrelError], str]] = {
    operation_pb2.VERDICT_CONFLICT: (errors.Conflict, "was used for a different operation"),
    operation_pb2.VERDICT_TOO_OLD: (errors.TooOld, "may have settled, but is past retention"),
    operation_pb2.VERDICT_KEY_REVOKED: (errors.Unauthenticated, "was sent with a revoked key"),
    operation_pb2.VERDICT_SUSPENDED: (errors.Suspended, "was sent while the member is suspended"),
    operation_pb2.VERDICT_FORGED: (errors.Forbidden, "was altered by a replica: tell the operator"),
    operation_pb2.VERDICT_NOT_PERMITTED: (
        errors.Forbidden,
        "needs a signing key, another role, or approvals",
    ),
    operation_pb2.VERDICT_MISTIMED: (
        errors.Unknown,
        "is dated too far from the ledger's date: check your clock, and send it again",
    ),
    operation_pb2.VERDICT_RETIRED: (errors.Retired, "was never used, and its client is retired"),
}


def _is_mistimed(end: End) -> bool:
    return isinstance(end, operation_pb2.Answer) and end.verdict == operation_pb2.VERDICT_MISTIMED


class Client(Reports):
    """One member's connection to a cluster. Threads may share it.

    Calls go to the replica through which a transfer takes least time. When that fails they move to
    a spare and are repeated there under the same numbers, until they have an answer or `deadline_s`
    has passed, which may be `math.inf`. It runs threads of its own, so make it after any `fork`.

    `key` is the text of the member's key file. A signing key signs each attempt to send a batch,
    and that signature holds for `signature_lifetime_s` by this machine's clock.

    If the cluster requires client certificates, `certificate` is the PEM text that the operator
    issued: the certificate, and its private key.

    With `prefer_observers`, reads and feeds go to the observers that the profile lists, and to the
    voters only while none serves.
    """

    def __init__(
        self,
        profile: Profile,
        key: str,
        deadline_s: float = 30.0,
        *,
        certificate: str | None = None,
        prefer_observers: bool = False,
        signature_lifetime_s: float = 300.0,
    ) -> None:
        own = MemberKey(key, profile.cluster, signature_lifetime_s)
        if math.isnan(deadline_s):
            raise ValueError("a deadline is a number of seconds")
        self.member = own.member
        self._deadline_s = deadline_s
        self._continuity = Continuity()
        self._driver = Driver(
            profile,
            own.bearer,
            certificate,
            self._continuity,
            own.sign,
            asks="observers first" if prefer_observers else "voters",
        )
        self._date, self._learn_date = own.date, own.learn_date
        self._close = weakref.finalize(self, self._driver.close)
        # A signal handler may call the client while its own thread holds the lock.
        self._token, self._token_timeline, self._token_lock = 0, 0, threading.RLock()
        # How many things the application was told that have no height, and how many of them the
        # token covers. Only a linearizable read that began later covers one. All that earlier runs
        # were told counts as the first.
        self._told, self._covered = 1, 0
        # For each read that may lower the token, the highest block told of since it began. A void
        # token would hide that.
        self._heights_since = dict[object, int]()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections."""
        self._close()

    @property
    def token(self) -> int:
        """The highest block that this client has been told of, in the latest timeline it knows."""
        with self._token_lock:
            self._drop_void_token()
            return self._token

    @property
    def checked_token(self) -> int:
        """Like `token`, but it also names a block's header.

        Save it, and a later read at it shows that the ledger has lost nothing that this client saw.
        That read raises `TooOld` once the block is past retention.
        """
        return self._continuity.token(self.token)

    def timeline(self) -> int:
        """The cluster's timeline, read linearizably. Each recovery or restore begins a new one."""
        return self._used(0).timeline

    @property
    def replica(self) -> int | None:
        """The replica that it sends to now."""
        return self._driver.gateway()

    @property
    def observer(self) -> int | None:
        """The observer that its reads go to now, if it prefers observers."""
        return self._driver.observer()

    def submit(
        self, client: int, seq: int, operation: Operation, *, timeline: int | None = None
    ) -> Decision:
        """Sends `operation` as number `seq` of the member's client number `client`.

        Calling it again with the same arguments is always safe. The call is bound to the timeline
        in which it is first sent, and is `Unknown` if a recovery ends that.

        A recovery may forget that a request was refused. An application that may repeat a request
        after it has replaced it should save `timeline()` with the number, and name it here. In any
        other timeline the call raises `Recovered`.
        """
        if timeline is not None:
            return self._submit_in(timeline, client, seq, operation)
        [result] = self.submit_batch(client, [(seq, operation)])
        if isinstance(result, errors.KestrelError):
            raise result
        return result

    def submit_batch(
        self, client: int, requests: Sequence[tuple[int, Operation]], *, timeline: int | None = None
    ) -> list[Decision | errors.KestrelError]:
        """Sends up to 1,024 numbered operations in one round trip, and gives each one's result.

        They are executed in order and in one block, unless their details exceed 512 KiB.
        """
        return self._send(client, [model.wire_request(*it) for it in requests], timeline)

    def pay(
        self,
        payment_id: str | uuid.UUID,
        operation: Operation,
        *,
        timeline: int | None = None,
        since: int | datetime | None = None,
    ) -> Decision:
        """Sends `operation` under a payment id, such as a UETR, with no sequence number.

        Any process of the member may call it again, and gets the first decision, for as long as the
        history retains that. Later it raises `TooOld`. Once any history is past retention, so may a
        new id, unless the retained history reaches back to `since`.

        Give each attempt the same `since`, from before the first. It is a time that the payment
        carries, such as that of its instruction, and never the present. Or save `timeline()` and
        then `checked_token`, and pass them as `timeline` and `since`.
        """
        [result] = self.pay_batch([(payment_id, operation)], timeline=timeline, since=since)
        if isinstance(result, errors.KestrelError):
            raise result
        return result

    def pay_batch(
        self,
        payments: Sequence[tuple[str | uuid.UUID, Operation]],
        *,
        timeline: int | None = None,
        since: int | datetime | None = None,
    ) -> list[Decision | errors.KestrelError]:
        """Sends up to 1,024 operations, each under its id, and gives each one's result."""

        def send(some: aliases.Payments) -> aliases.Results:
            return self._pay_all(some, timeline, since) if some else []

        barred = aliases.barred(self, payments, since, send)
        results = iter(send([it for at, it in enumerate(payments) if at not in barred]))
        return [barred[at] if at in barred else next(results) for at in range(len(payments))]

    def _pay_all(
        self, payments: aliases.Payments, timeline: int | None, since: int | datetime | None
    ) -> aliases.Results:
        def send(which: Iterable[int], named: Since) -> list[Decision | errors.KestrelError]:
            wire = [model.wire_payment(*payments[at]) for at in which]
            number = aliases.client_of(payments)
            return self._send(
                number, wire, timeline, since=named.token, since_time_us=named.time_us
            )

        if not isinstance(since, datetime):
            return send(range(len(payments)), Since(since))
        # The time's height holds only in the timeline in which it was read.
        timeline = self.timeline() if timeline is None else timeline
        results = send(range(len(payments)), named := since_time(self, since))
        # The floor may have overtaken that height meanwhile.
        while late := [at for at, it in enumerate(results) if isinstance(it, errors.TooOld)]:
            try:
                tried, named = named, since_time(self, since)
            except errors.KestrelError as error:
                # Nothing shows yet that they are too old for the new floor.
                return [error if at in late else it for at, it in enumerate(results)]
            if (named.token or 0) <= (tried.token or 0):
                break
            again = send(late, named)
            for at, result in zip(late, again, strict=True):
                results[at] = result
        return results

    def offer(
        self,
        payment_id: str | uuid.UUID,
        transfer: Transfer,
        lifetime_ms: int,
        *,
        timeline: int | None = None,
        since: int | datetime | None = None,
    ) -> Decision:
        """Reserves the money of `transfer` until its payee answers, or for `lifetime_ms`.

        That it has `settled` means only that the offer was made. It is as safe to repeat as `pay`.
        """
        return self.pay(payment_id, Offer(transfer, lifetime_ms), timeline=timeline, since=since)

    def accept(self, payer: int, payment_id: str | uuid.UUID) -> Decision:
        """Accepts an offer of the member `payer`. It has `settled` exactly if the offer was paid.

        Any process of the member may call it again, and is told how and where the offer ended.
        If the ledger knows no such offer, it raises `Unknown` at once.
        """
        return self._answer(Accept(payer, payment_id))

    def reject(self, payer: int, payment_id: str | uuid.UUID, reason: str) -> Decision:
        """Likewise rejects one. `reason` is an ISO 20022 status reason code, such as `AC04`."""
        return self._answer(Reject(payer, payment_id, reason))

    def answer_batch(
        self, answers: Sequence[Accept | Reject]
    ) -> list[Decision | errors.KestrelError]:
        """Answers up to 1,024 offers in one round trip, and gives each one's result."""
        return self._send(0, [model.wire_request(0, answer) for answer in answers], None)

    def received(self, payment_id: str | uuid.UUID, payer: int | None = None) -> Credit:
        """The one payment of this id that the member has received, from the member `payer` or any.

        Once any history is past retention, only a UETR needs no `payer`.
        To give it back, `pay` its `returning(...)` under an id of the return's own.
        """
        found = self.find_payments(payment_id, payer=payer, freshness="linearizable")
        legs = [it for entry in found.entries for it in entry.received if not it.returns]
        if not legs and found.truncated_before:
            raise errors.TooOld(f"payment {payment_id} may have settled, but is past retention")
        if not legs:
            raise errors.NotFound(f"this member has received no payment with the id {payment_id}")
        if payer is None and found.truncated_before and uuid.UUID(str(payment_id)).version != 4:
            raise errors.Invalid(f"the id {payment_id} may have had an older use: name the payer")
        if len({(it.payer, it.payee) for it in legs}) > 1:
            raise errors.Invalid(f"several payments have the id {payment_id}: use `find_payments`")
        return replace(legs[0], amount=sum(it.amount for it in legs))

    def _answer(self, answer: Accept | Reject) -> Decision:
        [result] = self.answer_batch([answer])
        if isinstance(result, errors.KestrelError):
            raise result
        return result

    def _send(
        self,
        client: int,
        wire: Sequence[operation_pb2.Request],
        timeline: int | None,
        after_height: int = 0,
        since: int | None = None,
        batch_size: int | None = None,
        since_time_us: int | None = None,
    ) -> list[Decision | errors.KestrelError]:
        # A bad number must raise here, and not in whichever thread sends the batch.
        ledger_pb2.Batch(
            client=whole(client),
            timeline=None if timeline is None else whole(timeline),
            since=since,
        )
        if not wire:
            return []
        # A second ledger may still serve that timeline, and would record them.
        if timeline in self._continuity.ended:
            detail = "the cluster has been recovered since the request's timeline"
            return [self._note_error(errors.Recovered(detail)) for _ in wire]
        begun, named = time.monotonic(), Since(since, since_time_us)
        self._date(wire)
        ends = self._driver.submit(
            client, wire, self._deadline_s, timeline, after_height, named, batch_size
        )
        mistimed = [at for at, end in enumerate(ends) if _is_mistimed(end)]
        first_timeline = self._continuity.timeline if timeline is None else timeline
        if time.monotonic() - begun >= OUTDATED_AFTER_S:
            for at in mistimed:
                ends[at] = errors.Unknown(
                    "the request waited too long to be recorded under the time at which it was "
                    "made. Another attempt may still settle: send it again"
                )
        elif mistimed and self._may_redate(begun):
            self._date(redated := [wire[at] for at in mistimed])
            left_s = self._deadline_s - (time.monotonic() - begun)
            again = self._driver.submit(
                client, redated, left_s, first_timeline, after_height, named, batch_size
            )
            for at, end in zip(mistimed, again, strict=True):
                # Only a decision says more than that the outcome is not yet known.
                if isinstance(end, operation_pb2.Answer) and end.height:
                    ends[at] = end
        return [self._result(request, end) for request, end in zip(wire, ends, strict=True)]

    def _may_redate(self, begun: float) -> bool:
        """Learns the ledger's date, and says whether a mistimed call should be sent again."""
        end = begun + min(REDATED_WITHIN_S, self._deadline_s)
        if (left_s := end - time.monotonic()) <= 0:
            return False
        try:
            request, reply = ledger_pb2.GetHeaderRequest(), ledger_pb2.GetHeaderResponse
            proof = self._driver.read("Ledger/GetHeader", request, reply, left_s).finality
            signers(proof, self._profile_for(proof))
        except errors.KestrelError:
            return False
        is_ahead = self._learn_date(proof.header.time_us)
        return is_ahead and time.monotonic() < end

    def _submit_in(
        self, timeline: int, client: int, seq: int, operation: Operation, after_height: int = 0
    ) -> Decision:
        """As `submit`, but it is ordered only in a log that holds the block at `after_height`."""
        [result] = self._send(client, [model.wire_request(seq, operation)], timeline, after_height)
        if isinstance(result, errors.KestrelError):
            raise result
        return result

    def _result(
        self, request: operation_pb2.Request, answer: End
    ) -> Decision | errors.KestrelError:
        if isinstance(answer, errors.KestrelError):
            return self._note_error(answer)
        if answer.verdict in FINAL_ERRORS:
            error, what = FINAL_ERRORS[answer.verdict]
            name = f"payment {id}" if (id := request.payment_id) else f"number {request.seq}"
            return self._note_error(error(f"{name} {what}"))
        place = Place(self._observe(answer.height), answer.index)
        return model.decision(place, answer.verdict, answer.refusal)

    def balance(self, account: int, freshness: Freshness = "session") -> Account:
        """An account with its balance. Another member's is `NotFound`."""
        request = ledger_pb2.GetAccountRequest(
            account=whole(account), token=self._token_for(freshness)
        )
        reply = self._read_at(
            freshness, "Ledger/GetAccount", request, ledger_pb2.GetAccountResponse
        )
        return model.account(reply.account, self._observe(reply.height))

    def hold(self, id: int, freshness: Freshness = "session") -> OpenHold:
        """One of the member's open holds. One that has ended is `NotFound`."""
        request = ledger_pb2.GetHoldRequest(id=whole(id), token=self._token_for(freshness))
        reply = self._read_at(freshness, "Ledger/GetHold", request, ledger_pb2.GetHoldResponse)
        self._observe(reply.height)
        return model.open_hold(reply)

    def member_details(self, member: int | None = None, freshness: Freshness = "session") -> Member:
        """The member's keys, positions and limits. Only the operator may name another member."""
        # A replica refuses a token that it cannot check only if the member is named.
        member = self.member if member is None else member
        request = ledger_pb2.GetMemberRequest(member=member, token=self._token_for(freshness))
        reply = self._read_at(freshness, "Ledger/GetMember", request, ledger_pb2.GetMemberResponse)
        return model.member(reply.member, self._observe(reply.height))

    def status(self, client: int, seq: int, freshness: Freshness = "session") -> Recorded | None:
        """What became of a number. `None` means unused so far: an attempt may be on its way."""
        token = self._token_for(freshness)
        request = ledger_pb2.GetRequestRequest(client=whole(client), seq=whole(seq), token=token)
        reply = self._read_at(
            freshness, "Ledger/GetRequest", request, ledger_pb2.GetRequestResponse
        )
        self._observe(reply.height)
        if not reply.HasField("answer"):
            return None
        answer = reply.answer
        decided = model.decision(Place(answer.height, answer.index), answer.verdict, answer.refusal)
        return Recorded(
            client, seq, model.operation(reply.request), decided, reply.request.payment_id or None
        )

    def payment(
        self, payment_id: str | uuid.UUID, freshness: Freshness = "session"
    ) -> Recorded | None:
        """What became of the member's own payment. `None` does not rule out an attempt on its way.

        If the retained history has none and older history is gone, it raises `TooOld`. It raises
        `Conflict` if a connector or a file has taken the id, to send the instruction under another.
        """
        own = self._recorded(payment_id, freshness, waits_for_archive=True)
        if own and aliases.is_claim(own):
            raise aliases.taken(payment_id)
        return own

    def _recorded(
        self,
        payment_id: str | uuid.UUID,
        freshness: Freshness,
        since: int | None = None,
        waits_for_archive: bool = False,
    ) -> Recorded | None:
        """By default it does not wait for the archive, so that no observer holds up a payment."""
        request = ledger_pb2.FindPaymentsRequest(
            payment_id=str(payment_id), payer=self.member, since=since, with_notices=True
        )
        found = self._find(request, freshness, waits_for_archive)
        # The search also gives the payment's returns and notices.
        id = str(uuid.UUID(str(payment_id)))
        uses = (it.sent for it in found.entries if it.sent and it.sent.payment_id == id)
        # An issue may share its id with an earlier request of the operator's, and is then meant.
        command = operation_pb2.Admin
        own = min(uses, key=lambda it: not isinstance(it.operation, command), default=None)
        if own is None and found.truncated_before:
            raise errors.TooOld(f"payment {id} may have settled, but is past retention")
        return own

    def find_payments(
        self,
        payment_id: str | uuid.UUID | None = None,
        *,
        reference: str = "",
        payer: int | None = None,
        since: int | None = None,
        freshness: Freshness = "session",
        with_notices: bool = False,
    ) -> FoundPayments:
        """The payments that have this id, or else an id and this reference, as the feed shows them.

        The operator finds those of all members. Give `since` to search only above that checked
        token or height. `with_notices` adds the notices about them.
        """
        request = ledger_pb2.FindPaymentsRequest(
            reference=reference, payer=payer, since=since, with_notices=with_notices or None
        )
        if payment_id is not None:
            request.payment_id = str(payment_id)
        return self._find(request, freshness, waits_for_archive=True)

    def _find(
        self, request: ledger_pb2.FindPaymentsRequest, freshness: Freshness, waits_for_archive: bool
    ) -> FoundPayments:
        request.MergeFrom(ledger_pb2.FindPaymentsRequest(token=self._token_for(freshness)))
        found = ledger_pb2.FindPaymentsResponse()
        while True:
            page = self._read_at(
                freshness, "Ledger/FindPayments", request, type(found), waits_for_archive
            )
            found.MergeFrom(page)
            if not page.HasField("next"):
                break
            request.cursor.CopyFrom(page.next)
            request.truncated_before = found.truncated_before
        shown = feed_page(
            ledger_pb2.FeedPage(entries=found.entries, events=found.events, notices=found.notices)
        )
        heights = [it.height for it in found.entries] + [it.height for it in found.events]
        heights += [it.height for it in found.notices]
        self._observe(max([found.height, *heights]))
        return FoundPayments(
            shown.entries, shown.events, found.truncated_before or None, notices=shown.notices
        )

    def next_seq(self, client: int) -> int:
        """One above the highest number that `client` has used, read linearizably.

        That number may be taken all the same, by a request that is in flight or was lost in a
        restore. Use this to check your own record of numbers, never in place of one.
        """
        # Zero stands for the one number that does not fit into the field.
        return self._used(client, even_if_retired=False).next_seq or 2**64

    def _used(
        self, client: int, even_if_retired: bool = True, below: int | None = None
    ) -> ledger_pb2.GetClientResponse:
        """The numbers that `client` has used, read linearizably."""
        request = ledger_pb2.GetClientRequest(client=whole(client), even_if_retired=even_if_retired)
        if below is not None:
            request.below = below
        # A timeline that ends during the read is no sign of a second ledger.
        ended = self._continuity.ended.copy()
        reply = self._read("Ledger/GetClient", request, ledger_pb2.GetClientResponse)
        if reply.timeline in ended:
            raise errors.Forked(SECOND_LEDGER)
        self._observe(reply.height)
        return reply

    @property
    def profile(self) -> Profile:
        """The profile, with every change of the voters that the client has learned of."""
        return self._driver.directory.profile

    def _profile_for(self, finality: proof_pb2.Finality) -> Profile:
        """Fetches any handovers that a proof needs. The replica that is asked may lag a moment."""
        give_up_at = time.monotonic() + self._deadline_s
        while self.profile.epoch < epoch_of(finality) and time.monotonic() <= give_up_at:
            self._driver.directory.learn(
                lambda it: self._read("Ledger/GetHandovers", it, ledger_pb2.GetHandoversResponse)
            )
            if self.profile.epoch < epoch_of(finality):
                time.sleep(ROUND_PAUSE_S)
        return self.profile

    def receipt(self, place: Place, *, with_details: bool = False) -> Receipt:
        """The receipt of the request at `place`, checked against the profile's keys.

        Only `with_details` does it prove the payment's details, and show them to whoever gets it.
        """
        request = ledger_pb2.GetReceiptRequest(
            height=whole(place.height),
            index=whole(place.position),
            with_details=with_details or None,
        )
        wire = self._read("Ledger/GetReceipt", request, proof_pb2.Receipt)
        receipt = Receipt(wire, self._profile_for(wire.finality))
        if receipt.place != place:
            raise errors.InvalidProof("the receipt is of another request")
        self._observe(place.height)
        return receipt

    def balance_proof(self, account: int, freshness: Freshness = "session") -> BalanceProof:
        """A proof of a balance, checked against the profile's keys."""
        token, told = self._token_for(freshness), self._told
        request = ledger_pb2.GetBalanceProofRequest(account=whole(account), token=token)
        wire = self._read_at(freshness, "Ledger/GetBalanceProof", request, proof_pb2.BalanceProof)
        proof = BalanceProof(wire, self._profile_for(wire.finality))
        if proof.account.id != account or proof.account.height < height_of(request.token):
            raise errors.InvalidProof("the proof is of another account or an earlier height")
        self._observe(proof.account.height, covers=0 if request.HasField("token") else told)
        return proof

    def statement(
        self,
        account: int,
        *,
        from_height: int | None = None,
        to_height: int | None = None,
        from_time_us: int | None = None,
        to_time_us: int | None = None,
        limit: int = 100,
        with_details: bool = False,
        freshness: Freshness = "session",
    ) -> Iterator[Statement]:
        """The pages of an account's statement. `to_height` is included, `to_time_us` is not."""
        request = ledger_pb2.GetStatementRequest(
            account=whole(account),
            from_height=from_height,
            to_height=to_height,
            from_time_us=from_time_us,
            to_time_us=to_time_us,
            limit=limit,
            with_details=with_details or None,
            token=self._token_for(freshness),
        )
        interim = False
        while True:
            page = self._read_at(
                freshness, "Ledger/GetStatement", request, ledger_pb2.GetStatementResponse
            )
            request.token = freshness = self._observe(page.height)
            # Later pages stop at the first one's height, so they are interim if it was.
            interim = interim or page.interim
            yield model.statement(page, interim)
            if not page.HasField("next"):
                return
            request.cursor.CopyFrom(page.next)
            # A busy account would otherwise never reach its last page.
            if not request.HasField("to_height") or request.to_height > page.height:
                request.to_height = page.height

    def feed(self, cursor: Place | None = None, *, only_events: bool = False) -> "Feed":
        """The member's requests, incoming payments and events from `cursor` on, or from now."""
        if cursor is None:
            # Only a replica can make a cursor that names its timeline.
            now = self._read("Ledger/ReadFeed", ledger_pb2.FeedRequest(), ledger_pb2.FeedPage).next
            cursor = Place(now.height, now.index)
        return Feed(self, cursor, only_events)

    def log(
        self, from_height: int = 1, to_height: int | None = None, *, timeline: int | None = None
    ) -> Iterator[LogEntry]:
        """For the operator: every request in these final blocks, by default up to the newest.

        It raises `Recovered` if a recovery or a restore may have replaced a block that it gave, or
        one below `from_height`. A reader that goes on later should save `timeline()` before its
        first call, and name that in each. It is then told exactly when that timeline ends.
        """
        request = ledger_pb2.ReadLogRequest(
            from_height=whole(from_height), to_height=to_height, timeline=timeline
        )
        while True:
            page = self._read("Operator/ReadLog", request, ledger_pb2.ReadLogResponse)
            request.from_height, request.to_height = page.next_height, self._observe(page.to_height)
            request.timeline = page.timeline
            for block in page.blocks:
                yield from model.log_entries(block)
            if page.next_height > page.to_height:
                return

    def balances(self, freshness: Freshness = "session") -> Iterator[BalancePage]:
        """For the operator: every balance. All pages are of one height."""
        request = ledger_pb2.ListBalancesRequest(token=self._token_for(freshness))
        while True:
            page = self._read_at(
                freshness, "Operator/ListBalances", request, ledger_pb2.ListBalancesResponse
            )
            request.token = freshness = self._observe(page.height)
            request.cursor = page.next
            yield BalancePage(dict(zip(page.accounts, page.balances, strict=True)), page.height)
            if not page.HasField("next"):
                return

    def _fetch(self, freshness: Freshness, method: str, request: Any, reply: type[M]) -> M:
        request.ClearField("token")
        request.MergeFrom(type(request)(token=self._token_for(freshness)))
        response = self._read_at(freshness, method, request, reply)
        self._observe(getattr(response, "height", 0))
        return response

    def _read(
        self,
        method: str,
        request: Message,
        reply: type[M],
        wait_s: float = 0.0,
        waits_for_archive: bool = True,
    ) -> M:
        told, deadline_s = self._told, self._deadline_s + wait_s
        try:
            response = self._driver.read(method, request, reply, deadline_s, waits_for_archive)
        except errors.KestrelError as error:
            self._note_error(error)
            raise
        is_linearizable = hasattr(request, "token") and not request.HasField("token")
        if is_linearizable and hasattr(response, "height"):
            self._observe(response.height, covers=told)
        return response

    def _read_at(
        self,
        freshness: Freshness,
        method: str,
        request: Any,
        reply: type[M],
        waits_for_archive: bool = True,
    ) -> M:
        """A recovery can leave the session's token above the ledger's height.

        The token is then lowered, and the request is sent again without one.
        """
        # The timeline is taken first, so that the token is of no earlier one.
        timeline, checked = self._continuity.timeline, self.checked_token
        for earlier in self._continuity.set_aside() if freshness == "session" else []:
            if earlier != checked:
                is_checked = self._present(timeline, earlier)
                self._continuity.confirm(earlier)
                if not is_checked:
                    warn_unchecked(earlier)
        if freshness != "session" or not request.HasField("token"):
            is_own = freshness == "session" and checked != height_of(checked)
            is_checked = not is_own or self._present(timeline, checked)
            try:
                response = self._read(method, request, reply, waits_for_archive=waits_for_archive)
            except errors.Invalid as error:
                raise errors.TooOld(str(error)) if is_past_retention(error) else error from None
            if not is_checked:
                self._continuity.confirm(checked)
                warn_unchecked(checked)
            if isinstance(freshness, int) and (height := height_of(freshness)) != freshness:
                # A replica that lacks this header has checked only the height.
                header = ledger_pb2.GetHeaderRequest(height=height)
                self._read("Ledger/GetHeader", header, ledger_pb2.GetHeaderResponse)
            return response
        request.token, is_checked = checked, True
        try:
            return self._read(method, request, reply, waits_for_archive=waits_for_archive)
        except errors.Forked:
            if self._continuity.note_fork(timeline, request.token):
                raise
        except errors.Invalid as error:
            is_checked = not is_past_retention(error)
        this = object()
        try:
            with self._token_lock:
                self._heights_since[this] = 0
            # Its height covers all that was told before it and was kept.
            own = ledger_pb2.GetMemberRequest()
            self._read("Ledger/GetMember", own, ledger_pb2.GetMemberResponse)
            with self._token_lock:
                self._token = min(self._token, self._heights_since[this])
        finally:
            with self._token_lock:
                self._heights_since.pop(this, None)
        if not is_checked:
            self._continuity.confirm(checked)
            warn_unchecked(checked)
        request.ClearField("token")
        return self._read(method, request, reply, waits_for_archive=waits_for_archive)

    def _present(self, timeline: int, token: int) -> bool:
        """A linearizable read carries no token, so the session's goes in a read before it.

        Returns False if the token is past retention.
        """
        request = ledger_pb2.GetMemberRequest(member=self.member, token=token)
        try:
            self._read("Ledger/GetMember", request, ledger_pb2.GetMemberResponse)
        except errors.Forked:
            if self._continuity.note_fork(timeline, token):
                raise
        except errors.Invalid as error:
            if not is_past_retention(error):
                raise
            return False
        return True

    def _token_for(self, freshness: Freshness) -> int | None:
        if isinstance(freshness, int):
            return freshness
        with self._token_lock:
            self._drop_void_token()
            return self._token if freshness == "session" and self._covered == self._told else None

    def _observe(self, height: int, covers: int = 0) -> int:
        with self._token_lock:
            self._drop_void_token()
            # A signal handler can run after any call, so `max` could overwrite its higher value.
            if height > self._token:
                self._token = height
            for read in list(self._heights_since):
                if height > self._heights_since[read]:
                    self._heights_since[read] = height
            if covers > self._covered:
                self._covered = covers
        return height

    def _drop_void_token(self) -> None:
        """A height of an ended timeline may lie above the ledger, and must not serve as `since`."""
        if self._token_timeline != self._continuity.timeline:
            self._told += self._token > 0
            self._token, self._token_timeline = 0, self._continuity.timeline

    def _note_error(self, error: errors.KestrelError) -> errors.KestrelError:
        if not isinstance(error, errors.Unknown):
            with self._token_lock:
                self._told += 1
        return error


class Feed:
    """A reader of a member's entries, with no gap and no repeat whichever replica serves it.

    Save `cursor` together with the effects of the entries before it, and resume from there.
    """

    def __init__(self, client: Client, cursor: Place, only_events: bool = False) -> None:
        self._client, self.cursor, self._only_events = client, cursor, only_events

    def next(self) -> list[FeedEntry]:
        """The next entries in the order of the log, or none after waiting a second for them.

        That second is added to the client's deadline.
        """
        return self.next_page().entries

    def next_page(self) -> FeedPage:
        """As `next`, with the events, the notices and the closes too."""
        cursor = ledger_pb2.Cursor(
            height=whole(self.cursor.height), index=whole(self.cursor.position)
        )
        request = ledger_pb2.FeedRequest(
            cursor=cursor,
            only_events=self._only_events or None,
            takes_event_columns=True,
            takes_directory_commands=True,
            with_notices=True,
        )
        page = self._client._read("Ledger/ReadFeed", request, ledger_pb2.FeedPage, FEED_WAIT_S)
        found = feed_page(page)
        self.cursor = Place(page.next.height, page.next.index)
        for items in (page.entries, page.notices, page.closes):
            if items:
                self._client._observe(items[-1].height)
        if found.events:
            self._client._observe(found.events[-1].place.height)
        # A library makes these claims unasked, so its program knows nothing of them.
        found.entries[:] = (
            it
            for it in found.entries
            if not (it.sent and it.sent.client == 0 and aliases.is_claim(it.sent))
        )
        return found

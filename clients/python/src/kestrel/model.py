"""What a member asks and is told, and its translation to the wire. Sums are in minor units."""

import operator
import uuid
from dataclasses import dataclass, field, fields
from typing import Literal, NamedTuple, cast, get_args

from blake3 import blake3

from .errors import Invalid, KestrelError
from .v1 import ledger_pb2, operation_pb2, proof_pb2

CHANGED_NOTHING = (
    operation_pb2.VERDICT_DUPLICATE,
    operation_pb2.VERDICT_OVER_BOUND,
    operation_pb2.VERDICT_KEY_REVOKED,
    operation_pb2.VERDICT_SUSPENDED,
    operation_pb2.VERDICT_RETIRED,
    operation_pb2.VERDICT_OTHER_TIMELINE,
    operation_pb2.VERDICT_FORGED,
    operation_pb2.VERDICT_SIGNATURE_EXPIRED,
    operation_pb2.VERDICT_NOT_PERMITTED,
    operation_pb2.VERDICT_MISTIMED,
)
TAKES_DETAILS = "only a transfer, an offer, a return or a notice has details"


@dataclass(frozen=True)
class Transfer:
    """A movement of money between two accounts of one currency.

    `details` are up to 2,048 bytes for the payee, such as the parties. A transfer by itself, an
    offer or a return may have them. They name a bank's customers, so its `repr` leaves them out.
    """

    payer: int
    payee: int
    amount: int
    reference: str = ""
    details: bytes = field(default=b"", repr=False)


@dataclass(frozen=True)
class Linked:
    """Up to 16 transfers that settle in order, all or none."""

    transfers: tuple[Transfer, ...]


@dataclass(frozen=True)
class Hold:
    """Reserves the money of `transfer` under the member's own `id`."""

    id: int
    transfer: Transfer
    lifetime_ms: int


@dataclass(frozen=True)
class Confirm:
    """Pays all or part of a hold, and releases the rest."""

    id: int
    transfer: Transfer


@dataclass(frozen=True)
class Release:
    """Ends a hold without paying."""

    id: int


@dataclass(frozen=True)
class Withdraw:
    """Takes money out of the ledger, for the operator to pay out. It counts against no cap."""

    account: int
    amount: int
    reference: str = ""


@dataclass(frozen=True)
class Offer:
    """Reserves money until the payee accepts or rejects it. It is sent under a payment id.

    With `deadline_us` it settles only before that date of the ledger's, which needs rules 5.
    """

    transfer: Transfer
    lifetime_ms: int
    deadline_us: int | None = None


@dataclass(frozen=True)
class Accept:
    """Settles the offer that the member `payer` made under `payment_id`."""

    payer: int
    payment_id: str | uuid.UUID


@dataclass(frozen=True)
class Reject:
    """Ends an offer unpaid. `reason` is an ISO 20022 status reason code, such as `AC04`."""

    payer: int
    payment_id: str | uuid.UUID
    reason: str


@dataclass(frozen=True)
class Return:
    """Gives back all or part of the payment that the member `payer` made under `payment_id`.

    `transfer` runs from the account that was paid. `reason` is an ISO 20022 code, such as `AC04`.
    It is sent under a payment id of its own.
    """

    transfer: Transfer
    payer: int
    payment_id: str | uuid.UUID
    reason: str


NoticeKind = Literal["recall", "recall_refusal", "inquiry", "information"]
# In the order of their numbers, from 1.
NOTICE_KINDS = get_args(NoticeKind)


@dataclass(frozen=True)
class Notice:
    """Tells the member `to` about the payment that `payer` made under `payment_id`.

    The payment must be between the sender and `to`. Only its payer sends a `recall`, and only its
    payee a `recall_refusal`. A notice moves no money, and is sent under a payment id of its own.
    """

    to: int
    payer: int
    payment_id: str | uuid.UUID
    kind: NoticeKind
    reason: str | None = None
    details: bytes = field(default=b"", repr=False)


@dataclass(frozen=True)
class InCurrency:
    """Has `operation` refused unless its paying account holds `currency`."""

    currency: str
    operation: Transfer | Offer | Return


class ReturnOf(NamedTuple):
    """The payment that a return gives back, and why."""

    payment_id: str
    reason: str


# The operator's commands are the contract's own messages.
Operation = (
    Transfer
    | Linked
    | Hold
    | Confirm
    | Release
    | Withdraw
    | Offer
    | Accept
    | Reject
    | Return
    | Notice
    | InCurrency
    | operation_pb2.Admin
)


class Place(NamedTuple):
    """Where a request stands in the log: its block, and its position in that block."""

    height: int
    position: int


@dataclass(frozen=True)
class Decision:
    """The ledger's final word on a request. `refusal` is a code such as `insufficient_funds`."""

    place: Place
    refusal: str | None = None

    @property
    def settled(self) -> bool:
        """Whether the request took effect."""
        return self.refusal is None


@dataclass(frozen=True)
class Recorded:
    """What a number was used for, and what became of it."""

    client: int
    seq: int
    operation: Operation
    decision: Decision
    payment_id: str | None = None


@dataclass(frozen=True)
class Account:
    """An account at one final `height`.

    `state` is `open`, `frozen`, `debits_blocked`, `credits_blocked` or `closed`.
    """

    id: int
    owner: int
    currency: str
    balance: int
    held: int
    overdraft: int
    state: str
    height: int

    @property
    def available(self) -> int:
        """What it can pay now."""
        return max(0, self.balance + self.overdraft - self.held)


@dataclass(frozen=True)
class OpenHold:
    """A reservation that stands at `height`. `transfer` is the largest payment that may follow."""

    id: int
    transfer: Transfer
    expires_us: int
    height: int


@dataclass(frozen=True)
class Position:
    """What a member has paid the others, net, and what it holds for them. `cap` bounds the sum.

    `balance` is the sum of its accounts' balances. `settlement_model` is "prefunded" or "net",
    once the operator has chosen one for the currency.
    """

    net_debit: int
    held: int
    cap: int | None
    balance: int
    settlement_model: str | None = None


@dataclass(frozen=True)
class Limits:
    """What the operator allows one member. A client takes one range, and each gap another."""

    ranges_max: int
    holds_max: int
    transfers_per_second: int
    history_bytes_per_day: int
    weight: int
    suspended: bool


@dataclass(frozen=True)
class Member:
    """A member at one final `height`, with the ids of its keys and its position by currency.

    `ranges` and `holds` are what it has used of its `limits`.
    """

    id: int
    name: str
    keys: list[int]
    revoked_keys: list[int]
    positions: dict[str, Position]
    limits: Limits
    ranges: int
    holds: int
    height: int
    # The most open offers that it may have made, if the operator has set that.
    offers_max: int | None = None


@dataclass(frozen=True)
class Entry:
    """One change to a balance. Money that was issued or withdrawn has no counterparty.

    It has its `details` if they were asked for. They are `None` if its offer is past retention.
    """

    place: Place
    leg: int
    time_us: int
    counterparty: int | None
    change: int
    balance: int
    reference: str
    payment_id: str | None = None
    returns: ReturnOf | None = None
    details: bytes | None = field(default=b"", repr=False)


@dataclass(frozen=True)
class Statement:
    """One page. The opening balance and the changes add up to the closing balance.

    `interim` says that the period had not ended, so that it may yet get more entries.
    `truncated_before` is the first retained height, on the first page of a period that names no
    start, if older history is past retention. The statement lacks any entries before it.
    """

    currency: str
    opening_balance: int
    entries: list[Entry]
    closing_balance: int
    next: Place | None
    interim: bool = False
    truncated_before: int | None = None


@dataclass(frozen=True)
class Credit:
    """Money that reached one of the member's accounts. Issued money has no payer."""

    leg: int
    payer: int | None
    payee: int
    amount: int
    reference: str
    payment_id: str | None = None
    returns: ReturnOf | None = None
    # The owner of the account `payer`, if the payment has an id.
    paying_member: int | None = None
    # Those of an offer came with its event `offered`.
    details: bytes = field(default=b"", repr=False)

    def returning(
        self, reason: str, amount: int | None = None, reference: str = "", details: bytes = b""
    ) -> Return:
        """The return of `amount` of this payment, or of all of it."""
        if self.returns or not (self.payment_id and self.payer) or self.paying_member is None:
            raise Invalid("only a payment that has an id, and is no return, can be returned")
        back = Transfer(
            self.payee, self.payer, self.amount if amount is None else amount, reference, details
        )
        return Return(back, self.paying_member, self.payment_id, reason)


@dataclass(frozen=True)
class FeedEntry:
    """A final request that the member `sent`, or that it `received` money by, or both."""

    place: Place
    time_us: int
    sent: Recorded | None
    received: list[Credit]


@dataclass(frozen=True)
class LogEntry:
    """A request of any member that used up its number. Repeats are left out."""

    member: int
    time_us: int
    recorded: Recorded


@dataclass(frozen=True)
class BalancePage:
    """Some accounts' balances at one final `height`, by account."""

    balances: dict[int, int]
    height: int


def whole(number: int) -> int:
    """Raises unless it is an integer. Protobuf would read `None` as zero."""
    if isinstance(number, bool):
        raise TypeError(f"{number} is not a number")
    return operator.index(number)


class NamedId(str):
    """A payment id that remembers the name from which it was made."""

    name: str


def payment_id_of(name: str) -> str:
    """The payment id that stands for a name, such as an invoice number. Rust gives the same.

    Pass it to `pay` as it is, and not as a stored copy. `pay` then knows the name, and does not
    repeat what a connector or a file has sent under it.
    """
    id = bytearray(blake3(name.encode(), derive_key_context="kestrel payment id v1").digest(16))
    # These are the bits of a UUID of version 8.
    id[6], id[8] = 0x80 | id[6] & 0x0F, 0x80 | id[8] & 0x3F
    named = NamedId(hyphenated(id.hex()))
    named.name = name
    return named


def hyphenated(digits: str) -> str:
    """The UUID of 32 hexadecimal digits, without the cost of a `uuid.UUID`."""
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def _wire_transfer(transfer: Transfer) -> operation_pb2.Transfer:
    wire = operation_pb2.Transfer(to=whole(transfer.payee), amount=whole(transfer.amount))
    wire.reference = transfer.reference
    setattr(wire, "from", whole(transfer.payer))
    return wire


def _wire_part(transfer: Transfer) -> operation_pb2.Transfer:
    """A transfer within an operation that can carry no details."""
    if transfer.details:
        raise Invalid(TAKES_DETAILS)
    return _wire_transfer(transfer)


def _put_details(request: operation_pb2.Request, holder: Transfer | Notice) -> None:
    if holder.details:
        request.details = holder.details


def read_transfer(wire: operation_pb2.Transfer, details: bytes = b"") -> Transfer:
    return Transfer(getattr(wire, "from"), wire.to, wire.amount, wire.reference, details)


def read_notice(wire: operation_pb2.Notice, details: bytes) -> Notice:
    if not 1 <= wire.kind <= len(NOTICE_KINDS):
        raise KestrelError(f"notice kind {wire.kind} is unknown")
    reason = wire.reason if wire.HasField("reason") else None
    kind = cast(NoticeKind, NOTICE_KINDS[wire.kind - 1])
    return Notice(wire.to, wire.payer, wire.payment_id, kind, reason, details)


def _wire_notice(notice: Notice) -> operation_pb2.Notice:
    if notice.kind not in NOTICE_KINDS:
        raise Invalid(f"the kind of a notice is one of {', '.join(NOTICE_KINDS)}")
    return operation_pb2.Notice(
        to=whole(notice.to),
        payer=whole(notice.payer),
        payment_id=str(uuid.UUID(str(notice.payment_id))),
        kind=f"NOTICE_KIND_{notice.kind.upper()}",
        reason=notice.reason,
    )


def wire_request(seq: int, operation: Operation) -> operation_pb2.Request:
    request = operation_pb2.Request(seq=whole(seq))
    match operation:
        case Transfer():
            request.transfer.CopyFrom(_wire_transfer(operation))
            _put_details(request, operation)
        case Linked(transfers):
            request.linked.CopyFrom(operation_pb2.Linked(transfers=map(_wire_part, transfers)))
        case Hold(id, transfer, lifetime_ms):
            request.hold.id, request.hold.lifetime_ms = whole(id), whole(lifetime_ms)
            request.hold.transfer.CopyFrom(_wire_part(transfer))
        case Confirm(id, transfer):
            request.confirm.id = whole(id)
            request.confirm.transfer.CopyFrom(_wire_part(transfer))
        case Release(id):
            request.release.id = whole(id)
        case Offer(transfer, lifetime_ms, deadline_us):
            if deadline_us is not None:
                request.offer.deadline_us = whole(deadline_us)
            request.offer.lifetime_ms = whole(lifetime_ms)
            request.offer.transfer.CopyFrom(_wire_transfer(transfer))
            _put_details(request, transfer)
        case Accept(payer, payment_id):
            request.accept.payer, request.accept.payment_id = whole(payer), str(payment_id)
        case Reject(payer, payment_id, reason):
            request.reject.payer, request.reject.payment_id = whole(payer), str(payment_id)
            request.reject.reason = reason
        case Return(transfer, payer, payment_id, reason):
            it = request.return_payment
            it.payer, it.reason = whole(payer), reason
            it.payment_id = str(uuid.UUID(str(payment_id)))
            it.transfer.CopyFrom(_wire_transfer(transfer))
            _put_details(request, transfer)
        case Notice():
            request.notify.CopyFrom(_wire_notice(operation))
            _put_details(request, operation)
        case InCurrency(currency, inner):
            request = wire_request(seq, inner)
            request.currency = currency
        case Withdraw(account, amount, reference):
            request.withdraw.account, request.withdraw.amount = whole(account), whole(amount)
            request.withdraw.reference = reference
        case _:
            request.admin.CopyFrom(operation)
    return request


def wire_payment(id: str | uuid.UUID, operation: Operation, seq: int = 0) -> operation_pb2.Request:
    request = wire_request(seq, operation)
    request.payment_id = str(uuid.UUID(str(id)))
    return request


def operation(request: operation_pb2.Request) -> Operation:
    inner = _unstated(request)
    if request.details and not isinstance(inner, Transfer | Offer | Return | Notice):
        raise Invalid(TAKES_DETAILS)
    if not request.HasField("currency"):
        return inner
    if not isinstance(inner, Transfer | Offer | Return):
        raise Invalid("only a transfer, an offer or a return states a currency")
    return InCurrency(request.currency, inner)


def _unstated(request: operation_pb2.Request) -> Operation:
    match request.WhichOneof("operation"):
        case "transfer":
            return read_transfer(request.transfer, request.details)
        case "linked":
            return Linked(tuple(map(read_transfer, request.linked.transfers)))
        case "hold":
            return Hold(
                request.hold.id, read_transfer(request.hold.transfer), request.hold.lifetime_ms
            )
        case "confirm":
            return Confirm(request.confirm.id, read_transfer(request.confirm.transfer))
        case "release":
            return Release(request.release.id)
        case "offer":
            transfer = read_transfer(request.offer.transfer, request.details)
            deadline = request.offer.deadline_us if request.offer.HasField("deadline_us") else None
            return Offer(transfer, request.offer.lifetime_ms, deadline)
        case "accept":
            return Accept(request.accept.payer, request.accept.payment_id)
        case "reject":
            return Reject(request.reject.payer, request.reject.payment_id, request.reject.reason)
        case "return_payment":
            back = request.return_payment
            transfer = read_transfer(back.transfer, request.details)
            return Return(transfer, back.payer, back.payment_id, back.reason)
        case "notify":
            return read_notice(request.notify, request.details)
        case "withdraw":
            it = request.withdraw
            return Withdraw(it.account, it.amount, it.reference)
        case "admin" if request.admin.HasField("close_day"):
            # The ledger does not record `ahead_of_utc`.
            close = operation_pb2.CloseDay(date=request.admin.close_day.date)
            return operation_pb2.Admin(close_day=close)
        case "admin":
            return request.admin
    raise Invalid("a request needs an operation")


def decision(place: Place, verdict: int, refusal: int) -> Decision:
    """Never takes a verdict that it does not know for a final one."""
    if (verdict, refusal) == (operation_pb2.VERDICT_SETTLED, 0):
        return Decision(place)
    if verdict == operation_pb2.VERDICT_REFUSED and refusal > 0:
        known = operation_pb2.Refusal.DESCRIPTOR.values_by_number.get(refusal)
        name = known.name.removeprefix("REFUSAL_").lower() if known else f"refusal_{refusal}"
        return Decision(place, name)
    raise KestrelError(f"verdict {verdict} with refusal {refusal} is not a decision")


def account(wire: proof_pb2.Account, height: int) -> Account:
    state = proof_pb2.AccountState.Name(wire.state).removeprefix("ACCOUNT_STATE_").lower()
    sums = wire.balance, wire.held, wire.overdraft
    return Account(wire.id, wire.owner, wire.currency, *sums, state, height)


def open_hold(wire: ledger_pb2.GetHoldResponse) -> OpenHold:
    transfer = Transfer(getattr(wire, "from"), wire.to, wire.amount, wire.reference)
    return OpenHold(wire.id, transfer, wire.expires_us, wire.height)


def positions(wire: ledger_pb2.Member | ledger_pb2.ListedMember) -> dict[str, Position]:
    return {
        it.currency: Position(
            it.net_debit,
            it.held,
            it.cap if it.HasField("cap") else None,
            it.balance,
            {1: "prefunded", 2: "net"}.get(it.settlement_model),
        )
        for it in wire.positions
    }


def member(wire: ledger_pb2.Member, height: int) -> Member:
    keys = list(wire.keys), list(wire.revoked_keys)
    limits = Limits(**{it.name: getattr(wire.limits, it.name) for it in fields(Limits)})
    offers_max = wire.offers_max if wire.HasField("offers_max") else None
    return Member(
        wire.id,
        wire.name,
        *keys,
        positions(wire),
        limits,
        wire.ranges,
        wire.holds,
        height,
        offers_max,
    )


def _returns(wire: ledger_pb2.StatementEntry | ledger_pb2.Credit) -> ReturnOf | None:
    of = wire.returns
    return ReturnOf(of.payment_id, of.reason) if wire.HasField("returns") else None


def _credit(it: ledger_pb2.Credit) -> Credit:
    moved = getattr(it, "from") or None, it.to, it.amount, it.reference
    member = it.payer if it.HasField("payer") else None
    return Credit(it.leg, *moved, it.payment_id or None, _returns(it), member, it.details)


def statement(page: ledger_pb2.GetStatementResponse, interim: bool) -> Statement:
    def entry(e: ledger_pb2.StatementEntry) -> Entry:
        place, other = Place(e.height, e.index), e.counterparty or None
        return Entry(
            place,
            e.leg,
            e.time_us,
            other,
            e.change,
            e.balance,
            e.reference,
            e.payment_id or None,
            _returns(e),
            None if e.details_unknown else e.details,
        )

    following = Place(page.next.height, page.next.index) if page.HasField("next") else None
    entries = [entry(e) for e in page.entries]
    opening, closing = page.opening_balance, page.closing_balance
    first = page.truncated_before or None
    return Statement(page.currency, opening, entries, closing, following, interim, first)


def _recorded(place: Place, wire: ledger_pb2.LogEntry) -> Recorded:
    decided = decision(place, wire.verdict, wire.refusal)
    return Recorded(
        wire.client,
        wire.request.seq,
        operation(wire.request),
        decided,
        wire.request.payment_id or None,
    )


def log_entries(block: ledger_pb2.LogBlock) -> list[LogEntry]:
    return [
        LogEntry(entry.member, block.time_us, _recorded(Place(block.height, index), entry))
        for index, entry in enumerate(block.entries)
        if entry.verdict not in CHANGED_NOTHING
    ]


def feed_entry(wire: ledger_pb2.FeedEntry) -> FeedEntry:
    place = Place(wire.height, wire.index)
    sent = _recorded(place, wire.sent) if wire.HasField("sent") else None
    received = [_credit(it) for it in wire.received]
    return FeedEntry(place, wire.time_us, sent, received)

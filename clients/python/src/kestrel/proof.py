"""Receipts and proofs of a balance, checked from the cluster's public keys alone.

This follows docs/receipts.md, and shares no code with the replicas.
"""

import hashlib
import re
import struct
from dataclasses import dataclass
from typing import Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from . import events, jsonform, model, signed
from .encoding import (
    DIGEST_BYTES,
    UUID,
    currency_bytes,
    operation_bytes,
    require,
    sized,
    transfer_bytes,
    u64,
)
from .errors import InvalidProof, KestrelError
from .fact import (
    Administered,
    Fact,
    Held,
    Notified,
    Offered,
    PartlyHidden,
    Payment,
    Refused,
    Released,
    Settled,
    Unpaid,
    Withdrawn,
)
from .finality import domain_hash, signers
from .model import (
    Accept,
    Confirm,
    Hold,
    InCurrency,
    Linked,
    Notice,
    Offer,
    Operation,
    Place,
    Reject,
    Release,
    Return,
    Transfer,
    Withdraw,
)
from .profile import Profile
from .v1 import proof_pb2
from .validity import DETAILS_BYTES_MAX

ARITY = 4
BLIND_BYTES, LEAF_BYTES = 16, 128
# For each event that ends a reservation, its tag and its optional fields.
ENDINGS = {
    "hold_expired": (55, {"hold"}),
    "accepted": (57, {"payee", "payment_id"}),
    "rejected": (58, {"payee", "payment_id", "reason"}),
    "expired": (59, {"payee", "payment_id"}),
    "cancelled": (60, {"payee", "payment_id"}),
}


@dataclass(frozen=True)
class Signer:
    """The key that signed a request, and the ids of the operator's keys that approved it."""

    key: int
    public_key: bytes
    approvers: tuple[int, ...]


class Receipt:
    """Proof that a request had this outcome in a final block. One that exists has been verified.

    `fact` is what it proves. `numbers` are the sender's client and sequence numbers, which only the
    sender and the operator are shown. `signed_by` is the sender's key, or `None` if the receipt
    shows no signature. The transfer in `fact` has details only if the receipt proves them.
    """

    def __init__(self, wire: proof_pb2.Receipt, profile: Profile) -> None:
        header = wire.finality.header
        try:
            place = Place(header.height, wire.path.index)
            decision = model.decision(place, wire.verdict, wire.refusal)
            if wire.HasField("event"):
                event = events.event(wire.event, place, header.time_us)
                leaf, fact = _event_leaf(wire, event), _event_fact(event)
            else:
                operation = model.operation(wire.request)
                leaf = _request_leaf(wire, operation)
                fact = Refused(decision.refusal) if decision.refusal else _fact(wire, operation)
        except KestrelError as error:
            raise InvalidProof(str(error)) from None
        root = _root(leaf, wire.path)
        require(root == header.requests_root, "the contents are not those in the header")
        self.signers = signers(wire.finality, profile)
        self.member: int = wire.member
        self.signed_by = _signer(wire) if wire.HasField("authorisation") else None
        self.numbers = (wire.client, wire.request.seq) if wire.HasField("blind") else None
        self.payment_id: str | None = wire.request.payment_id or wire.event.payment_id or None
        self.place = place
        self.fact = fact
        # The payment that it gave back, if it is a return that settled.
        self.returns: model.ReturnOf | None = None
        if (
            decision.settled
            and not wire.HasField("event")
            and wire.request.HasField("return_payment")
        ):
            back = wire.request.return_payment
            self.returns = model.ReturnOf(back.payment_id, back.reason)
        self.time_us: int = header.time_us
        self._wire = wire

    @classmethod
    def from_json(cls, text: str, profile: Profile) -> Self:
        """Verifies what `to_json`, `kestrel receipt` or the HTTP API wrote."""
        return cls(_load(proof_pb2.Receipt, text), profile)

    def to_json(self) -> str:
        """The receipt, to keep or to hand on."""
        return jsonform.dumps(self._wire)


class BalanceProof:
    """Proof that an account stood so after a final block. One that exists has been verified."""

    def __init__(self, wire: proof_pb2.BalanceProof, profile: Profile) -> None:
        account, header = wire.account, wire.finality.header
        require(1 <= account.state <= 5, "the account's state is unknown")
        sums = struct.pack("<qQQ", account.balance, account.held, account.overdraft)
        leaf = sized(wire.blind, BLIND_BYTES) + u64(account.id, account.owner) + sums
        leaf += currency_bytes(account.currency) + bytes([account.state - 1, 0, 0, 0, 0])
        accounts = _root(domain_hash("account", leaf), wire.path)
        state = domain_hash("state", accounts + sized(wire.rest, DIGEST_BYTES))
        require(state == header.state, "the contents are not those in the header")
        self.signers = signers(wire.finality, profile)
        self.account = model.account(account, header.height)
        self.time_us: int = header.time_us
        self._wire = wire

    @classmethod
    def from_json(cls, text: str, profile: Profile) -> Self:
        """Verifies what `to_json`, `kestrel balance --proof` or the HTTP API wrote."""
        return cls(_load(proof_pb2.BalanceProof, text), profile)

    def to_json(self) -> str:
        """The proof, to keep or to hand on."""
        return jsonform.dumps(self._wire)


def _load(kind: type[jsonform.M], text: str) -> jsonform.M:
    try:
        return jsonform.loads(kind, text)
    except ValueError as error:
        raise InvalidProof(str(error)) from None


def _fact(wire: proof_pb2.Receipt, operation: Operation) -> Fact:
    """What the receipt of a request that settled proves."""
    match operation:
        case Transfer() as transfer:
            return Settled((Payment(transfer, wire.currency),))
        case InCurrency(_, inner):
            return _fact(wire, inner)
        case Confirm(_, transfer) | Return(transfer):
            return Settled((Payment(transfer, wire.currency),))
        case Linked(transfers):
            currencies = (leg.currency for leg in wire.legs if leg.HasField("blind"))
            shown = tuple(map(Payment, transfers, currencies))
            hidden = len(wire.legs) - len(shown)
            return PartlyHidden(shown, hidden) if hidden else Settled(shown)
        case Hold(id, transfer, lifetime_ms):
            return Held(id, Payment(transfer, wire.currency), lifetime_ms)
        case Release(id):
            return Released(id)
        case Offer(transfer, lifetime_ms):
            return Offered(Payment(transfer, wire.currency), lifetime_ms)
        case Notice():
            return Notified(operation)
        case Withdraw():
            return Withdrawn(operation, wire.currency)
        case Accept() | Reject():
            raise InvalidProof("an answer that settled has the receipt of its event")
    return Administered(operation, wire.currency or None)


def _seal(wire: proof_pb2.Receipt) -> bytes:
    if wire.HasField("blind") and wire.HasField("client"):
        numbers = u64(wire.client, wire.request.seq)
        return domain_hash("seal", sized(wire.blind, BLIND_BYTES) + numbers + bytes(32))
    require(not wire.HasField("client") and not wire.request.seq, "a seal hides both numbers")
    return sized(wire.seal, DIGEST_BYTES)


def _stated_currency(wire: proof_pb2.Receipt | proof_pb2.Leg) -> bytes:
    return currency_bytes(wire.currency) if wire.HasField("currency") else b""


def _leaf_head(wire: proof_pb2.Receipt) -> bytes:
    require(wire.refusal <= 256, "the refusal is unknown")
    outcome = bytes([1, wire.refusal - 1] if wire.refusal else [0, 0])
    seal = _seal(wire)
    if wire.request.HasField("details"):
        details = wire.request.details
        require(1 <= len(details) <= DETAILS_BYTES_MAX, "details have from 1 to 2,048 bytes")
        seal = domain_hash("details", seal + hashlib.sha256(details).digest())
    return seal + outcome + u64(wire.member)


def _event_fact(event: events.Event) -> Fact:
    if event.kind == "accepted":
        return Settled((Payment(event.transfer, event.currency),))
    return Unpaid(event)


def _event_leaf(wire: proof_pb2.Receipt, event: events.Event) -> bytes:
    is_alone = not (wire.HasField("request") or wire.HasField("currency") or wire.legs)
    require(is_alone, "the receipt of an event shows no request")
    stated = {field.name for field, _ in wire.event.ListFields() if field.containing_oneof}
    tag, expected = ENDINGS.get(event.kind, (0, None))
    require(stated == expected, "the event ends nothing, or its fields are not those of its kind")
    told = event.payer if event.payee is None else event.payee
    require(wire.member == told, "the receipt's member is not the event's")
    leaf = _leaf_head(wire) + bytes([tag]) + u64(event.payer)
    if event.hold is None:
        require(re.fullmatch(UUID, event.payment_id), "a payment id is a UUID in lower case")
        leaf += bytes.fromhex(event.payment_id.replace("-", ""))
    else:
        leaf += u64(event.hold)
    leaf += sized(wire.event.reason.encode(), 4 if event.kind == "rejected" else 0)
    transfer, reference = event.transfer, event.transfer.reference.encode()
    require(len(reference) <= 64, "a reference holds at most 64 bytes")
    leaf += u64(transfer.payer, transfer.payee, transfer.amount)
    leaf += bytes([len(reference)]) + reference + currency_bytes(event.currency)
    return domain_hash("request", leaf + bytes(-len(leaf) % LEAF_BYTES))


def _request_leaf(wire: proof_pb2.Receipt, operation: Operation) -> bytes:
    require(isinstance(operation, Linked) or not wire.legs, "only a link has legs")
    leaf = _leaf_head(wire)
    shown = operation.transfers if isinstance(operation, Linked) else ()
    leaf += operation_bytes(wire.request, _legs(wire, shown))
    leaf += _stated_currency(wire)
    return domain_hash("request", leaf + bytes(-len(leaf) % LEAF_BYTES))


def _signer(wire: proof_pb2.Receipt) -> Signer:
    """Checks that the ledger accepted a signature, and that it is of this very request."""
    it, header = wire.authorisation, wire.finality.header
    first, signature = wire.path.index - it.position, sized(it.signature.ed25519, 64)
    require(first >= 0, "the batch would begin before its block")
    leaf = u64(first, wire.member, it.key) + signature + u64(*it.approvers)
    is_accepted = _root(domain_hash("signature", leaf), it.path) == header.requests_root
    require(is_accepted, "the sender's signature is not the one that the ledger accepted")

    for given in (it.public_key, it.stamp, *it.legs, *it.leaves, *it.groups):
        sized(given, DIGEST_BYTES)
    group, place = divmod(it.position, signed.GROUP_LEAVES)
    leaves, groups = list(it.leaves), list(it.groups)
    fits = place <= len(leaves) < signed.GROUP_LEAVES and group <= len(groups)
    require(fits and len(it.legs) == len(wire.legs), "the signed tree has another shape")
    details = wire.request.details
    stamp = signed.details_stamp(it.stamp, details) if details else it.stamp
    leaves.insert(place, signed.leaf(stamp, _signed_operation(wire)))
    groups[group:group] = signed.groups(leaves)
    scope = it.timeline, wire.member, it.key, it.signature.expires_s
    try:
        key = Ed25519PublicKey.from_public_bytes(it.public_key)
        key.verify(signature, signed.message(header.cluster, *scope, groups))
    except InvalidSignature:
        raise InvalidProof("the sender's signature is not that of this request") from None
    return Signer(it.key, it.public_key, tuple(it.approvers))


def _signed_operation(wire: proof_pb2.Receipt) -> bytes:
    if wire.HasField("event"):
        it = events.event(wire.event, Place(0, 0), 0)
        require(it.kind in ("accepted", "rejected"), "no request brought this event about")
        offer = it.payer, it.payment_id
        answer = Accept(*offer) if it.kind == "accepted" else Reject(*offer, wire.event.reason)
        return operation_bytes(model.wire_request(0, answer), [])
    shown = (transfer_bytes(model.read_transfer(it)) for it in wire.request.linked.transfers)
    legs = [
        signed.leg(given, next(shown)) if leg.HasField("blind") else given
        for leg, given in zip(wire.legs, wire.authorisation.legs, strict=True)
    ]
    return operation_bytes(wire.request, legs)


def _legs(wire: proof_pb2.Receipt, shown: tuple[Transfer, ...]) -> list[bytes]:
    blinded = sum(leg.HasField("blind") for leg in wire.legs)
    require(blinded == len(shown), "the legs and the transfers disagree")
    transfers = iter(shown)

    def leg_hash(leg: proof_pb2.Leg) -> bytes:
        if leg.HasField("blind"):
            transfer = transfer_bytes(next(transfers)) + _stated_currency(leg)
            return domain_hash("leg", sized(leg.blind, BLIND_BYTES) + transfer)
        require(not leg.HasField("currency"), "a hidden leg shows no currency")
        return sized(leg.hash, DIGEST_BYTES)

    return list(map(leg_hash, wire.legs))


def _root(leaf: bytes, path: proof_pb2.Path) -> bytes:
    siblings = [sized(sibling, DIGEST_BYTES) for sibling in path.siblings]
    require(len(siblings) % (ARITY - 1) == 0, "a path has three siblings at each level")
    node, position = leaf, path.index
    for level in range(0, len(siblings), ARITY - 1):
        children = siblings[level : level + ARITY - 1]
        children.insert(position % ARITY, node)
        node, position = domain_hash("node", b"".join(children)), position // ARITY
    require(position == 0, "the index lies outside the tree")
    return node

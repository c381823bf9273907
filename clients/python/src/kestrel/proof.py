"""Receipts and proofs of a balance, checked from the cluster's public keys alone.

This follows docs/receipts.md, and shares no code with the replicas.
"""

import re
import struct
import uuid
from dataclasses import dataclass, fields
from typing import Any, Self

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from . import events, jsonform, model, signed
from .errors import InvalidProof, KestrelError
from .fact import (
    Administered,
    Fact,
    Held,
    Offered,
    PartlyHidden,
    Payment,
    Refused,
    Released,
    Settled,
    Unpaid,
    Withdrawn,
)
from .model import (
    Accept,
    Confirm,
    Hold,
    Linked,
    Offer,
    Operation,
    Place,
    Reject,
    Release,
    Transfer,
    Withdraw,
)
from .profile import TIMELINE_TERMS, Profile
from .v1 import operation_pb2, proof_pb2

ARITY = 4
DIGEST_BYTES, BLIND_BYTES, LEAF_BYTES = 32, 16, 128
UUID = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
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
    shows no signature.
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
        _require(root == header.requests_root, "the contents are not those in the header")
        self.signers = _signers(wire.finality, profile)
        self.member: int = wire.member
        self.signed_by = _signer(wire) if wire.HasField("authorisation") else None
        self.numbers = (wire.client, wire.request.seq) if wire.HasField("blind") else None
        self.payment_id: str | None = wire.request.payment_id or wire.event.payment_id or None
        self.place = place
        self.fact = fact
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
        _require(1 <= account.state <= 5, "the account's state is unknown")
        sums = struct.pack("<qQQ", account.balance, account.held, account.overdraft)
        leaf = _sized(wire.blind, BLIND_BYTES) + _numbers(account.id, account.owner) + sums
        leaf += _currency(account.currency) + bytes([account.state - 1, 0, 0, 0, 0])
        accounts = _root(_hash("account", leaf), wire.path)
        state = _hash("state", accounts + _sized(wire.rest, DIGEST_BYTES))
        _require(state == header.state, "the contents are not those in the header")
        self.signers = _signers(wire.finality, profile)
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


def _require(condition: object, otherwise: str) -> None:
    if not condition:
        raise InvalidProof(otherwise)


def _sized(data: bytes, size: int) -> bytes:
    """Fields are hashed end to end, so one of the wrong size could borrow from its neighbour."""
    _require(len(data) == size, f"a field of {len(data)} bytes should have {size}")
    return data


def _hash(domain: str, message: bytes) -> bytes:
    return blake3(message, key=f"kestrel {domain} v1".encode().ljust(32, b"\0")).digest()


def _numbers(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def _text(text: str) -> bytes:
    return _numbers(len(text.encode())) + text.encode()


def _currency(code: str) -> bytes:
    _require(re.fullmatch("[A-Z]{3}", code), "a currency is three capital letters")
    return code.encode()


def _transfer(transfer: Transfer) -> bytes:
    reference = b"\1" + _text(transfer.reference) if transfer.reference else b"\0"
    return _numbers(transfer.payer, transfer.payee, transfer.amount) + reference


def _fact(wire: proof_pb2.Receipt, operation: Operation) -> Fact:
    """What the receipt of a request that settled proves."""
    match operation:
        case Transfer() as transfer:
            return Settled((Payment(transfer, wire.currency),))
        case Confirm(_, transfer):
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
        case Withdraw():
            return Withdrawn(operation, wire.currency)
    return Administered(operation, wire.currency or None)


def _seal(wire: proof_pb2.Receipt) -> bytes:
    if wire.HasField("blind") and wire.HasField("client"):
        numbers = _numbers(wire.client, wire.request.seq)
        return _hash("seal", _sized(wire.blind, BLIND_BYTES) + numbers + bytes(32))
    _require(not wire.HasField("client") and not wire.request.seq, "a seal hides both numbers")
    return _sized(wire.seal, DIGEST_BYTES)


def _stated_currency(wire: proof_pb2.Receipt | proof_pb2.Leg) -> bytes:
    return _currency(wire.currency) if wire.HasField("currency") else b""


def _leaf_head(wire: proof_pb2.Receipt) -> bytes:
    _require(wire.refusal <= 256, "the refusal is unknown")
    outcome = bytes([1, wire.refusal - 1] if wire.refusal else [0, 0])
    return _seal(wire) + outcome + _numbers(wire.member)


def _event_fact(event: events.Event) -> Fact:
    if event.kind == "accepted":
        return Settled((Payment(event.transfer, event.currency),))
    return Unpaid(event)


def _event_leaf(wire: proof_pb2.Receipt, event: events.Event) -> bytes:
    is_alone = not (wire.HasField("request") or wire.HasField("currency") or wire.legs)
    _require(is_alone, "the receipt of an event shows no request")
    stated = {field.name for field, _ in wire.event.ListFields() if field.containing_oneof}
    tag, expected = ENDINGS.get(event.kind, (0, None))
    _require(stated == expected, "the event ends nothing, or its fields are not those of its kind")
    told = event.payer if event.payee is None else event.payee
    _require(wire.member == told, "the receipt's member is not the event's")
    leaf = _leaf_head(wire) + bytes([tag]) + _numbers(event.payer)
    if event.hold is None:
        _require(re.fullmatch(UUID, event.payment_id), "a payment id is a UUID in lower case")
        leaf += bytes.fromhex(event.payment_id.replace("-", ""))
    else:
        leaf += _numbers(event.hold)
    leaf += _sized(wire.event.reason.encode(), 4 if event.kind == "rejected" else 0)
    transfer, reference = event.transfer, event.transfer.reference.encode()
    _require(len(reference) <= 64, "a reference holds at most 64 bytes")
    leaf += _numbers(transfer.payer, transfer.payee, transfer.amount)
    leaf += bytes([len(reference)]) + reference + _currency(event.currency)
    return _hash("request", leaf + bytes(-len(leaf) % LEAF_BYTES))


def _request_leaf(wire: proof_pb2.Receipt, operation: Operation) -> bytes:
    _require(isinstance(operation, Linked) or not wire.legs, "only a link has legs")
    leaf = _leaf_head(wire)
    shown = operation.transfers if isinstance(operation, Linked) else ()
    leaf += operation_bytes(wire.request, _legs(wire, shown))
    leaf += _stated_currency(wire)
    return _hash("request", leaf + bytes(-len(leaf) % LEAF_BYTES))


def _payment_id(request: operation_pb2.Request) -> bytes:
    """What precedes the operation of a request that has a payment id."""
    if not request.HasField("payment_id"):
        _require(not request.HasField("created_s"), "a creation time needs a payment id")
        return b""
    _require(re.fullmatch(UUID, request.payment_id), "a payment id is a UUID in lower case")
    id = bytes.fromhex(request.payment_id.replace("-", ""))
    return bytes([45]) + id + _numbers(request.created_s)


def operation_bytes(request: operation_pb2.Request, legs: list[bytes]) -> bytes:
    """A request as it is signed, and as its leaf holds it. A link has the hashes of its `legs`."""
    operation, leaf = model.operation(request), _payment_id(request)
    match operation:
        case Transfer():
            leaf += b"\0" + _transfer(operation)
        case Linked():
            leaf += b"\1" + _numbers(len(legs)) + b"".join(legs)
        case Hold(id, transfer, lifetime_ms):
            leaf += b"\2" + _numbers(id, lifetime_ms) + _transfer(transfer)
        case Confirm(id, transfer):
            leaf += b"\3" + _numbers(id) + _transfer(transfer)
        case Release(id):
            leaf += b"\4" + _numbers(id)
        case Offer(transfer, lifetime_ms):
            leaf += bytes([56]) + _numbers(lifetime_ms) + _transfer(transfer)
        case Accept(payer, payment_id):
            leaf += bytes([57]) + _numbers(payer) + uuid.UUID(payment_id).bytes
        case Reject(payer, payment_id, reason):
            leaf += bytes([58]) + _numbers(payer) + uuid.UUID(payment_id).bytes + reason.encode()
        case Withdraw(account, amount, reference):
            leaf += bytes([62]) + _numbers(account, amount) + _text(reference)
        case _:
            leaf += _admin(operation)
    return leaf


def _signer(wire: proof_pb2.Receipt) -> Signer:
    """Checks that the ledger accepted a signature, and that it is of this very request."""
    it, header = wire.authorisation, wire.finality.header
    first, signature = wire.path.index - it.position, _sized(it.signature.ed25519, 64)
    _require(first >= 0, "the batch would begin before its block")
    leaf = _numbers(first, wire.member, it.key) + signature + _numbers(*it.approvers)
    is_accepted = _root(_hash("signature", leaf), it.path) == header.requests_root
    _require(is_accepted, "the sender's signature is not the one that the ledger accepted")

    for given in (it.public_key, it.stamp, *it.legs, *it.leaves, *it.groups):
        _sized(given, DIGEST_BYTES)
    group, place = divmod(it.position, signed.GROUP_LEAVES)
    leaves, groups = list(it.leaves), list(it.groups)
    fits = place <= len(leaves) < signed.GROUP_LEAVES and group <= len(groups)
    _require(fits and len(it.legs) == len(wire.legs), "the signed tree has another shape")
    leaves.insert(place, signed.leaf(it.stamp, _signed_operation(wire)))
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
        _require(it.kind in ("accepted", "rejected"), "no request brought this event about")
        offer = it.payer, it.payment_id
        answer = Accept(*offer) if it.kind == "accepted" else Reject(*offer, wire.event.reason)
        return operation_bytes(model.wire_request(0, answer), [])
    shown = (_transfer(model.read_transfer(it)) for it in wire.request.linked.transfers)
    legs = [
        signed.leg(given, next(shown)) if leg.HasField("blind") else given
        for leg, given in zip(wire.legs, wire.authorisation.legs, strict=True)
    ]
    return operation_bytes(wire.request, legs)


def _legs(wire: proof_pb2.Receipt, shown: tuple[Transfer, ...]) -> list[bytes]:
    blinded = sum(leg.HasField("blind") for leg in wire.legs)
    _require(blinded == len(shown), "the legs and the transfers disagree")
    transfers = iter(shown)

    def leg_hash(leg: proof_pb2.Leg) -> bytes:
        if leg.HasField("blind"):
            transfer = _transfer(next(transfers)) + _stated_currency(leg)
            return _hash("leg", _sized(leg.blind, BLIND_BYTES) + transfer)
        _require(not leg.HasField("currency"), "a hidden leg shows no currency")
        return _sized(leg.hash, DIGEST_BYTES)

    return list(map(leg_hash, wire.legs))


def _admin(admin: operation_pb2.Admin) -> bytes:
    kind = admin.WhichOneof("command")
    it: Any = kind and getattr(admin, kind)
    match kind:
        case "add_member":
            return b"\x10" + _numbers(it.member) + _text(it.name)
        case "add_key":
            return b"\x11" + _numbers(it.member, it.key) + _sized(it.hash, DIGEST_BYTES)
        case "register_key" if 1 <= it.role <= 4 and len(it.public_key) in (0, 32):
            key = _numbers(it.member, it.key) + _sized(it.hash, DIGEST_BYTES)
            return b"\x46" + key + bytes([it.role - 1, bool(it.public_key), *it.public_key])
        case "set_policy" if it.approvals <= 16:
            return bytes([0x47, it.requires_signatures, it.approvals])
        case "revoke_key":
            return b"\x12" + _numbers(it.member, it.key)
        case "open_account":
            return b"\x13" + _numbers(it.account, it.owner) + _currency(it.currency)
        case "set_frozen":
            return b"\x14" + _numbers(it.account) + bytes([it.frozen])
        case "close_account":
            return b"\x15" + _numbers(it.account)
        case "set_blocked":
            return bytes([64]) + _numbers(it.account) + bytes([it.debits, it.credits])
        case "issue" if it.reference:
            return bytes([63]) + _numbers(it.account, it.amount) + _text(it.reference)
        case "issue":
            return b"\x16" + _numbers(it.account, it.amount)
        case "set_overdraft":
            return b"\x17" + _numbers(it.account, it.limit)
        case "set_debit_cap":
            return b"\x18" + _numbers(it.member) + _currency(it.currency) + _optional(it, "cap")
        case "set_limits":
            limits = (_optional(it, limit.name) for limit in fields(model.Limits))
            return b"\x19" + _numbers(it.member) + b"".join(limits)
        case "retire_clients":
            return b"\x1a" + _numbers(it.member, it.first, it.last)
        case "release_holds":
            return b"\x1b" + _numbers(it.member, it.lasting_until_us)
        case "set_roster":
            return b"\x5a" + _roster_hash(it)
        case "set_floor" if len(it.parent) == 32:
            return b"\x20" + _numbers(it.height) + bytes(it.parent)
        case "activate_rules":
            return b"\x1f" + _numbers(it.rules, len(it.without), *it.without)
        case "confirm_date":
            return b"\x22" + _numbers(it.date_us)
    raise InvalidProof("the operator's command is unknown")


def _roster_hash(roster: operation_pb2.Roster) -> bytes:
    message = b"kestrel roster v1" + _numbers(roster.epoch) + _sized(roster.previous, 32)
    for entry in roster.replicas:
        message += _numbers(entry.replica) + bytes([entry.votes]) + _sized(entry.public_key, 32)
        message += _text(entry.peer_address) + _text(entry.client_address)
    return blake3(message).digest()


def _optional(message: Any, field: str) -> bytes:
    return bytes([message.HasField(field)]) + _numbers(getattr(message, field))


def _root(leaf: bytes, path: proof_pb2.Path) -> bytes:
    siblings = [_sized(sibling, DIGEST_BYTES) for sibling in path.siblings]
    _require(len(siblings) % (ARITY - 1) == 0, "a path has three siblings at each level")
    node, position = leaf, path.index
    for level in range(0, len(siblings), ARITY - 1):
        children = siblings[level : level + ARITY - 1]
        children.insert(position % ARITY, node)
        node, position = _hash("node", b"".join(children)), position // ARITY
    _require(position == 0, "the index lies outside the tree")
    return node


def _header_hash(header: proof_pb2.Header) -> bytes:
    digests = (header.parent, header.requests_root, header.state)
    message = b"kestrel header v1" + _sized(header.cluster, DIGEST_BYTES)
    message += _numbers(header.epoch, header.rules, header.next_rules)
    message += _numbers(header.term, header.height, header.time_us, header.requests_total)
    return blake3(message + b"".join(_sized(one, DIGEST_BYTES) for one in digests)).digest()


def _signers(finality: proof_pb2.Finality, profile: Profile) -> list[int]:
    """The majority whose signatures make the header final."""
    last = finality.header
    for header in finality.descendants:
        _require(header.parent == _header_hash(last), "the headers do not form a chain")
        last = header
    epochs = {header.epoch for header in (finality.header, *finality.descendants)}
    _require(epochs == {0}, "the keys of the header's membership epoch are not known")
    vote = b"kestrel vote v1" + profile.cluster + _numbers(last.term, last.height)
    vote += _header_hash(last)
    signers = [cast.replica for cast in finality.votes]
    _require(len(set(signers)) == len(signers), "a replica is listed twice among the signers")
    _require(2 * len(signers) > len(profile.replicas), "fewer than a majority signed")
    for cast in finality.votes:
        try:
            key = Ed25519PublicKey.from_public_bytes(profile.replicas[cast.replica].public_key)
            key.verify(cast.signature, vote)
        except (IndexError, InvalidSignature):
            why = f"the signature of replica {cast.replica} is not valid for this cluster"
            if last.cluster != profile.cluster:
                why = (
                    f"it is of cluster {last.cluster.hex():.12}, and the profile is another's. If "
                    "the ledger was restored since, this may have been lost: ask the new cluster, "
                    "which proves all that it kept"
                )
            raise InvalidProof(why) from None
    _require(
        _is_kept(finality.header, last, profile),
        "it is not of the history that this profile names: a recovery has given it up, or the "
        "profile is from before the last recovery. Fetch it again, and use the newest profile",
    )
    return signers


def _is_kept(header: proof_pb2.Header, signed: proof_pb2.Header, profile: Profile) -> bool:
    # Only a restore signs another cluster's header, and that lies below every branch point.
    if not (timeline := profile.timeline) or signed.cluster != profile.cluster:
        return True
    signed_in, points = signed.term // TIMELINE_TERMS, timeline.branch_points
    is_inherited = any(header.term == term and header.height <= height for term, height in points)
    return signed_in == timeline.first_term // TIMELINE_TERMS or any(
        term // TIMELINE_TERMS == signed_in
        and (is_inherited or (signed.term, header.height) <= (term, height))
        for term, height in points
    )

"""The one encoding of a request, which its member signs and its receipt's leaf holds."""

import re
import struct
import uuid
from dataclasses import fields
from datetime import date
from typing import Any

from blake3 import blake3

from . import model
from .errors import InvalidProof
from .model import (
    Accept,
    Confirm,
    Hold,
    InCurrency,
    Linked,
    Notice,
    Offer,
    Reject,
    Release,
    Return,
    Transfer,
    Withdraw,
)
from .v1 import operation_pb2

DIGEST_BYTES = 32
REASON = "[A-Z0-9]{4}"
BAD_REASON = "a reason is an ISO 20022 code of four capital letters or digits"
UUID = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise InvalidProof(otherwise)


def sized(data: bytes, size: int) -> bytes:
    """Fields are hashed end to end, so one of the wrong size could borrow from its neighbour."""
    require(len(data) == size, f"a field of {len(data)} bytes should have {size}")
    return data


def u64(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def _text(text: str) -> bytes:
    return u64(len(text.encode())) + text.encode()


def _uuid(id: str | uuid.UUID) -> bytes:
    return uuid.UUID(str(id)).bytes


def _days(text: str) -> bytes:
    """A business date, which is encoded as the days since 1970-01-01."""
    require(re.fullmatch("[0-9]{4}-[0-9]{2}-[0-9]{2}", text), "a date is written as 2027-01-31")
    try:
        return u64((date.fromisoformat(text) - date(1970, 1, 1)).days)
    except (ValueError, struct.error):
        raise InvalidProof("a date is a day of the calendar from 1970 on") from None


def currency_bytes(code: str) -> bytes:
    require(re.fullmatch("[A-Z]{3}", code), "a currency is three capital letters")
    return code.encode()


def transfer_bytes(transfer: Transfer) -> bytes:
    reference = b"\1" + _text(transfer.reference) if transfer.reference else b"\0"
    return u64(transfer.payer, transfer.payee, transfer.amount) + reference


def operation_bytes(request: operation_pb2.Request, legs: list[bytes]) -> bytes:
    """A request as it is signed, and as its leaf holds it. A link has the hashes of its `legs`."""
    operation, leaf = model.operation(request), _payment_id(request)
    if isinstance(operation, InCurrency):
        leaf += bytes([111]) + currency_bytes(operation.currency)
        operation = operation.operation
    match operation:
        case Transfer():
            leaf += b"\0" + transfer_bytes(operation)
        case Linked():
            leaf += b"\1" + u64(len(legs)) + b"".join(legs)
        case Hold(id, transfer, lifetime_ms):
            leaf += b"\2" + u64(id, lifetime_ms) + transfer_bytes(transfer)
        case Confirm(id, transfer):
            leaf += b"\3" + u64(id) + transfer_bytes(transfer)
        case Release(id):
            leaf += b"\4" + u64(id)
        case Offer(transfer, lifetime_ms, deadline_us):
            leaf += b"" if deadline_us is None else bytes([112]) + u64(deadline_us)
            leaf += bytes([56]) + u64(lifetime_ms) + transfer_bytes(transfer)
        case Accept(payer, payment_id):
            leaf += bytes([57]) + u64(payer) + _uuid(payment_id)
        case Reject(payer, payment_id, reason):
            leaf += bytes([58]) + u64(payer) + _uuid(payment_id) + reason.encode()
        case Return(transfer, payer, payment_id, reason):
            require(re.fullmatch(UUID, str(payment_id)), "a payment id is a UUID in lower case")
            leaf += bytes([110]) + u64(payer) + _uuid(payment_id)
            leaf += sized(reason.encode(), 4) + transfer_bytes(transfer)
        case Notice(to, payer, payment_id, _, reason):
            require(re.fullmatch(UUID, str(payment_id)), "a payment id is a UUID in lower case")
            require(reason is None or re.fullmatch(REASON, reason), BAD_REASON)
            leaf += bytes([113]) + u64(to, payer) + _uuid(payment_id)
            leaf += bytes([request.notify.kind]) + (reason.encode() if reason else bytes(4))
        case Withdraw(account, amount, reference):
            leaf += bytes([62]) + u64(account, amount) + _text(reference)
        case _:
            leaf += _admin(operation)
    return leaf


def _payment_id(request: operation_pb2.Request) -> bytes:
    """What precedes the operation of a request that has a payment id."""
    if not request.HasField("payment_id"):
        require(not request.HasField("created_s"), "a creation time needs a payment id")
        return b""
    require(re.fullmatch(UUID, request.payment_id), "a payment id is a UUID in lower case")
    id = bytes.fromhex(request.payment_id.replace("-", ""))
    return bytes([45]) + id + u64(request.created_s)


def _admin(admin: operation_pb2.Admin) -> bytes:
    kind = admin.WhichOneof("command")
    it: Any = kind and getattr(admin, kind)
    match kind:
        case "add_member":
            return b"\x10" + u64(it.member) + _text(it.name)
        case "add_key":
            return b"\x11" + u64(it.member, it.key) + sized(it.hash, DIGEST_BYTES)
        case "register_key" if 1 <= it.role <= 4 and len(it.public_key) in (0, 32):
            key = u64(it.member, it.key) + sized(it.hash, DIGEST_BYTES)
            return b"\x46" + key + bytes([it.role - 1, bool(it.public_key), *it.public_key])
        case "register_approver":
            return (
                b"\x48"
                + u64(it.key)
                + sized(it.hash, DIGEST_BYTES)
                + sized(it.public_key, 32)
                + sized(it.proof, 64)
            )
        case "set_policy" if it.approvals <= 16:
            return bytes([0x47, it.requires_signatures, it.approvals])
        case "revoke_key":
            return b"\x12" + u64(it.member, it.key)
        case "open_account":
            return b"\x13" + u64(it.account, it.owner) + currency_bytes(it.currency)
        case "set_frozen":
            return b"\x14" + u64(it.account) + bytes([it.frozen])
        case "close_account":
            return b"\x15" + u64(it.account)
        case "set_blocked":
            return bytes([64]) + u64(it.account) + bytes([it.debits, it.credits])
        case "set_offer_limit":
            return bytes([65]) + u64(it.member, it.offers_max)
        case "close_day":
            return bytes([130]) + _days(it.date)
        case "record_settlement":
            return bytes([131]) + _settlement(it)
        case "set_settlement_model" if 1 <= it.model <= 2:
            return bytes([132]) + currency_bytes(it.currency) + bytes([it.model])
        case "set_bic" if it.HasField("bic"):
            code = it.bic.encode() + b"XXX" * (len(it.bic) == 8)
            return (
                bytes([134]) + u64(it.member) + b"\x01" + sized(code, 11) + _optional(it, "account")
            )
        case "set_bic":
            return bytes([134]) + u64(it.member) + b"\x00" + _optional(it, "account")
        case "set_presence":
            change = _optional(it, "signed_off") + _optional(it, "offers_only")
            return bytes([135]) + u64(it.member) + change
        case "settle_net":
            return bytes([133]) + u64(it.account) + _settlement(it.settlement)
        case "issue" if it.reference:
            return bytes([63]) + u64(it.account, it.amount) + _text(it.reference)
        case "issue":
            return b"\x16" + u64(it.account, it.amount)
        case "set_overdraft":
            return b"\x17" + u64(it.account, it.limit)
        case "set_debit_cap":
            return b"\x18" + u64(it.member) + currency_bytes(it.currency) + _optional(it, "cap")
        case "set_limits":
            limits = (_optional(it, limit.name) for limit in fields(model.Limits))
            return b"\x19" + u64(it.member) + b"".join(limits)
        case "retire_clients":
            return b"\x1a" + u64(it.member, it.first, it.last)
        case "release_holds":
            return b"\x1b" + u64(it.member, it.lasting_until_us)
        case "set_roster":
            return b"\x5a" + roster_hash(it)
        case "set_floor" if len(it.parent) == 32:
            return b"\x20" + u64(it.height) + bytes(it.parent)
        case "activate_rules":
            return b"\x1f" + u64(it.rules, len(it.without), *it.without)
        case "confirm_date":
            return b"\x22" + u64(it.date_us)
    raise InvalidProof("the operator's command is unknown")


def _settlement(it: operation_pb2.RecordSettlement) -> bytes:
    numbers = u64(it.member) + _days(it.date) + struct.pack("<q", it.amount)
    return numbers + currency_bytes(it.currency) + _text(it.reference)


def roster_hash(roster: operation_pb2.Roster) -> bytes:
    message = b"kestrel roster v1" + u64(roster.epoch) + sized(roster.previous, 32)
    for entry in roster.replicas:
        role = 1 if entry.votes else 2 * entry.candidate
        message += u64(entry.replica) + bytes([role]) + sized(entry.public_key, 32)
        message += _text(entry.peer_address) + _text(entry.client_address)
    return blake3(message).digest()


def _optional(message: Any, field: str) -> bytes:
    return bytes([message.HasField(field)]) + u64(getattr(message, field))

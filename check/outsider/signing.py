"""Signatures of batches and of orders, made and verified as docs/signing.md and docs/receipts.md say."""

import time
from copy import deepcopy
from functools import cache, lru_cache
from hashlib import sha256
from typing import Any, NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import proofs
from .contract import OPERATOR, optional, pb, requests_in
from .proofs import u64

BATCH, ORDER, GROUP = b"kestrel batch 1", b"kestrel order 1", 32
APPROVALS, LIFETIME_S = 2, 300
# The check revokes none of the operator's keys, which would take an order too.
BY_ORDER: tuple[str, ...] = (
    "issue",
    "set_overdraft",
    "add_key",
    "register_key",
    "activate_rules",
    "set_roster",
    "set_policy",
)
BY_ORDER += ("set_settlement_model", "settle_net", "set_floor", "retire_clients")
private_key = cache(Ed25519PrivateKey.from_private_bytes)


def needs_an_order(member: int, request: pb.Request) -> bool:
    return member == OPERATOR and request.admin.WhichOneof("command") in BY_ORDER


def _hash(n: int, *parts: bytes) -> bytes:
    return sha256(bytes([n]) + b"".join(parts)).digest()


def _leg(stamp: bytes, transfer: pb.Transfer) -> bytes:
    return _hash(2, stamp, proofs.transfer_bytes(transfer))


def _with_details(stamp: bytes, request: pb.Request) -> bytes:
    return _hash(6, stamp, sha256(request.details).digest()) if request.details else stamp


def _leaf(salt: bytes, client: int, request: pb.Request) -> bytes:
    number = salt + u64(client, request.seq)
    legs = [_leg(_hash(0, number, bytes([p])), it) for p, it in enumerate(request.linked.transfers, 1)]
    id = bytes.fromhex(request.payment_id.replace("-", "")) or bytes(16)
    stamp = _hash(5, number, id) if request.details else _hash(0, number, b"\0")
    return _hash(1, _with_details(stamp, request), proofs.operation_bytes(request, legs))


@lru_cache(maxsize=256)
def _groups(salt: bytes, encoded: bytes) -> bytes:
    """Remembered, so that a flood's retries do not hold up the clients beside it."""
    batch = pb.Batch.FromString(encoded)
    leaves = [_leaf(salt, batch.client, request) for request in batch.requests]
    return b"".join(_hash(3, *leaves[n : n + GROUP]) for n in range(0, len(leaves), GROUP))


class Signer(NamedTuple):
    private: bytes
    cluster: bytes = b""
    timeline: int = 0
    approvers: tuple[tuple[int, bytes], ...] = ()  # the id and the private key of each that signs its orders
    lifetime_s: int = LIFETIME_S
    order_lifetime_s: int = LIFETIME_S
    postdating_s: int = 0  # what it adds to the creation time of its payments

    def public(self) -> bytes:
        return private_key(self.private).public_key().public_bytes_raw()

    def sign(self, member: int, key: int, salt: bytes, submission: Any) -> Any:
        """A copy of a submission of any kind, dated and signed now, and approved if it needs that."""
        signed, now = deepcopy(submission), int(time.time())
        signed.timeline = optional(submission, "timeline", self.timeline)
        is_order = any(needs_an_order(member, request) for request in requests_in(signed))
        for request in getattr(signed, "requests", [signed]):
            if request.payment_id and not is_order:
                request.created_s = now + self.postdating_s
        encoded = pb.Batch(client=signed.client, requests=requests_in(signed)).SerializeToString()

        def root(salt: bytes, *numbers: int) -> bytes:
            return _hash(4, self.cluster, u64(signed.timeline, *numbers), _groups(salt, encoded))

        signed.signature.expires_s = expires_s = now + self.lifetime_s
        signed.signature.ed25519 = private_key(self.private).sign(BATCH + root(salt, member, key, expires_s))
        for id, private in self.approvers if is_order else ():
            signed.approval.expires_s = expires_s = now + self.order_lifetime_s
            message = ORDER + root(bytes(32), 0, 0, expires_s)
            signed.approval.signatures.add(key=id, ed25519=private_key(private).sign(message))
        return signed


def _signed_request(receipt: pb.Receipt) -> pb.Request:
    if not receipt.HasField("event"):
        return receipt.request
    event = receipt.event
    name = {"payer": event.payer, "payment_id": event.payment_id}
    return pb.Request(reject=name | {"reason": event.reason}) if event.reason else pb.Request(accept=name)


def proves_signer(receipt: pb.Receipt) -> bool:
    it, header, shown = receipt.authorisation, receipt.finality.header, iter(receipt.request.linked.transfers)
    legs = [part if leg.hash else _leg(part, next(shown)) for leg, part in zip(receipt.legs, it.legs, strict=False)]
    leaves, groups = list(it.leaves), list(it.groups)
    stamp = _with_details(it.stamp, receipt.request)
    leaves.insert(it.position % GROUP, _hash(1, stamp, proofs.operation_bytes(_signed_request(receipt), legs)))
    groups.insert(it.position // GROUP, _hash(3, *leaves))
    root = _hash(4, header.cluster, u64(it.timeline, receipt.member, it.key, it.signature.expires_s), *groups)
    leaf = u64(receipt.path.index - it.position, receipt.member, it.key) + it.signature.ed25519 + u64(*it.approvers)
    is_in_block = proofs.root_of(proofs.keyed("signature", leaf), it.path) == header.requests_root
    return is_in_block and proofs.is_signed(it.public_key, it.signature.ed25519, BATCH + root)

"""The tree of hashes that a member signs for a batch. docs/signing.md is the specification."""

import hashlib
import struct
from collections.abc import Sequence

GROUP_LEAVES = 32


def _hash(tag: int, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + b"".join(parts)).digest()


def stamp(salt: bytes, client: int, seq: int, part: int) -> bytes:
    """Blinds a request, which is part 0, or one leg of a link."""
    return _hash(0, salt, struct.pack("<QQB", client, seq, part))


def details_salt(salt: bytes, client: int, seq: int, payment_id: bytes) -> bytes:
    """Blinds a request that has details. `payment_id` is 16 zeros if it has none."""
    return _hash(5, salt, struct.pack("<QQ", client, seq), payment_id)


def details_stamp(details_salt: bytes, details: bytes) -> bytes:
    """Takes the place of that request's stamp."""
    return _hash(6, details_salt, hashlib.sha256(details).digest())


def leaf(stamp: bytes, operation: bytes) -> bytes:
    return _hash(1, stamp, operation)


def leg(stamp: bytes, transfer: bytes) -> bytes:
    return _hash(2, stamp, transfer)


def groups(leaves: Sequence[bytes]) -> list[bytes]:
    starts = range(0, len(leaves), GROUP_LEAVES)
    return [_hash(3, *leaves[start : start + GROUP_LEAVES]) for start in starts]


def message(
    cluster: bytes, timeline: int, member: int, key: int, expires_s: int, groups: Sequence[bytes]
) -> bytes:
    """What Ed25519 signs."""
    numbers = struct.pack("<4Q", timeline, member, key, expires_s)
    return b"kestrel batch 1" + _hash(4, cluster, numbers, *groups)

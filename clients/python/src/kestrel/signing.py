"""A member's key, and its signature of each batch, as docs/signing.md describes them."""

import re
import time
from collections.abc import Iterable

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import model, signed
from .encoding import operation_bytes, transfer_bytes
from .v1.operation_pb2 import BatchSignature, Request


class MemberKey:
    """A bearer key or a signing key. Only `bearer` is ever shown to a replica."""

    def __init__(self, text: str, cluster: bytes, lifetime_s: float) -> None:
        parts = re.fullmatch(r"kestrel(-signing)?_(\d+)_(\d+)_([0-9a-fA-F]{64})", text.strip())
        if not parts:
            raise ValueError(
                "a member key looks like kestrel_<member>_<key id>_<64 hex digits>, "
                "or begins with kestrel-signing_"
            )
        if not 0 < lifetime_s < 2**62:
            raise ValueError("a signature's lifetime is a positive number of seconds")
        self.member, self._id, secret = int(parts[2]), int(parts[3]), bytes.fromhex(parts[4])
        self._cluster, self._lifetime_s = cluster, lifetime_s
        self._signer = Ed25519PrivateKey.from_private_bytes(secret) if parts[1] else None
        if self._signer:
            secret = blake3(secret, derive_key_context="kestrel bearer secret v1").digest()
        self._salt = blake3(secret, derive_key_context="kestrel member key v1").digest()
        self.bearer = f"kestrel_{self.member}_{self._id}_{secret.hex()}"
        # The newest date that the ledger has proved, or zero.
        self._ledger_date_s = 0

    def learn_date(self, date_us: int) -> bool:
        """Dates no later payment before this certified date. Says if it is ahead of the clock."""
        self._ledger_date_s = date_s = date_us // 1_000_000
        return self._signer is not None and date_s > time.time()

    def date(self, requests: Iterable[Request]) -> None:
        """Dates a call's payments. Retries keep the date, so no gateway can have one paid twice."""
        now_s = max(int(time.time()), self._ledger_date_s)
        for request in requests if self._signer else ():
            if request.payment_id:
                request.created_s = now_s

    def sign(
        self, timeline: int, client: int, requests: Iterable[Request]
    ) -> BatchSignature | None:
        """The signature of one attempt to send a batch, or `None` if this is a bearer key."""
        if not self._signer:
            return None
        expires_s = int(time.time() + self._lifetime_s)
        groups = signed.groups([self._leaf(client, request) for request in requests])
        message = signed.message(self._cluster, timeline, self.member, self._id, expires_s, groups)
        return BatchSignature(expires_s=expires_s, ed25519=self._signer.sign(message))

    def _leaf(self, client: int, request: Request) -> bytes:
        def stamp(part: int) -> bytes:
            return signed.stamp(self._salt, client, request.seq, part)

        if request.details:
            id = bytes.fromhex(request.payment_id.replace("-", "")) or bytes(16)
            salt = signed.details_salt(self._salt, client, request.seq, id)
            operation = operation_bytes(request, [])
            return signed.leaf(signed.details_stamp(salt, request.details), operation)
        transfers = (transfer_bytes(model.read_transfer(it)) for it in request.linked.transfers)
        legs = [signed.leg(stamp(part), it) for part, it in enumerate(transfers, 1)]
        return signed.leaf(stamp(0), operation_bytes(request, legs))

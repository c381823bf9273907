"""`cluster.toml`: all that a member needs to reach a cluster and to check its word."""

import os
import re
import secrets
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from os import PathLike
from pathlib import Path
from typing import Any, Self

from blake3 import blake3
from google.protobuf.message import DecodeError

from .errors import InvalidProof
from .finality import TIMELINE_TERMS, check_handover
from .v1.proof_pb2 import Handover


@dataclass(frozen=True)
class Replica:
    """One replica as members know it."""

    address: str
    public_key: bytes


@dataclass(frozen=True)
class Timeline:
    """The branch of the cluster's history that its last recovery began."""

    first_term: int
    # The term and the height of the last block that it inherits from each of its ancestors.
    branch_points: tuple[tuple[int, int], ...]


@dataclass(frozen=True)
class Profile:
    """A cluster as its members know it. It holds no secret."""

    cluster: bytes
    ca_certificate: str
    # The founding voters, by id. `voters` gives the present ones.
    replicas: tuple[Replica, ...]
    timeline: Timeline | None = None
    # The replicas that only serve reads, each with its id.
    observers: tuple[tuple[int, Replica], ...] = ()
    # The proof of each change of the voters, the oldest first. Add to them with `extended`.
    handovers: tuple[Handover, ...] = field(default=(), hash=False, repr=False)
    # Where a client keeps the handovers that it learns, for its next run.
    handovers_file: Path | None = field(default=None, compare=False)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads the file that `kestrel init` wrote, and any later handovers in FILE.handovers."""
        with open(path, "rb") as file:
            text = tomllib.load(file)
        if text.get("version") != 1:
            raise ValueError(f"{path} is not a cluster profile of version 1")
        replicas = tuple(map(_replica, text["replica"]))
        observers = tuple((it["id"], _replica(it)) for it in text.get("observer", []))
        if timeline := text.get("timeline"):
            points = tuple((it["term"], it["height"]) for it in timeline["branch_points"])
            timeline = Timeline(timeline["first_term"], points)
        cluster = bytes.fromhex(text["cluster"])
        kept = Path(f"{os.fspath(path)}.handovers").absolute()
        profile = cls(cluster, text["ca_certificate"], replicas, timeline, observers, (), kept)
        profile = profile.extended(map(_handover, text.get("handovers", [])))
        # It is only a cache, and may be of another cluster whose profile had this name.
        with suppress(OSError, ValueError, InvalidProof):
            for line in kept.read_text(encoding="ascii").splitlines():
                profile = profile.extended([_handover(line)])
        return profile

    @property
    def epoch(self) -> int:
        """The newest epoch that it knows, which is how often the voters have changed."""
        return len(self.handovers)

    def voters(self, epoch: int | None = None) -> dict[int, Replica]:
        """The voters of an epoch, by id. By default it is the newest."""
        epoch = self.epoch if epoch is None else epoch
        founding = dict(enumerate(self.replicas))
        if not epoch:
            return founding
        voters, observers = {}, dict(self.observers)
        for entry in (it for it in self.handovers[epoch - 1].roster.replicas if it.votes):
            first, own = founding.get(entry.replica), observers.get(entry.replica)
            address = entry.client_address or (first.address if first else "")
            if own and own.public_key == entry.public_key:
                address = own.address
            voters[entry.replica] = Replica(address, entry.public_key)
        return voters

    def has_ended(self, epoch: int, timeline: int) -> bool:
        """Whether a replica in this epoch and timeline is out of date, as one on an old disk is.

        Only a recovery after the handover may go on with an epoch that was closed.
        """
        if epoch >= self.epoch:
            return False
        closing = self.handovers[epoch].finality
        closed_in = max(closing.header.term, closing.term) // TIMELINE_TERMS
        return timeline // TIMELINE_TERMS <= closed_in

    def extended(self, handovers: Iterable[Handover]) -> Self:
        """The profile with those of these that it lacks. Raises `InvalidProof` if one is false."""
        profile = self
        for handover in handovers:
            if handover.finality.header.epoch >= profile.epoch:
                check_handover(handover, profile)
                profile = replace(profile, handovers=(*profile.handovers, handover))
        return profile

    def save_handovers(self) -> None:
        """Replaces its `handovers_file`, if it has one. Several processes may do so at once."""
        if path := self.handovers_file:
            draft = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
            try:
                with draft.open("x", encoding="ascii") as file:
                    file.writelines(f"{it.SerializeToString().hex()}\n" for it in self.handovers)
                    file.flush()
                    os.fsync(file.fileno())
                draft.replace(path)
            finally:
                draft.unlink(missing_ok=True)

    def timeline_ids(self) -> list[int]:
        """The names of the cluster's timelines when this profile was written, the oldest first."""
        timeline, offset = self.timeline or Timeline(0, ()), 0
        if self.cluster.endswith(b"restored"):
            offset = 1 + int.from_bytes(self.cluster[:4], "little") % (TIMELINE_TERMS - 1)
        terms = [*(term for term, _ in timeline.branch_points), timeline.first_term]
        return [term - term % TIMELINE_TERMS + offset for term in terms]

    def server_name(self, replica: int, key: str) -> str:
        """The TLS name to ask a replica for. Its token gets a member past a flood of handshakes."""
        name = f"replica-{replica}.kestrel"
        if not (secret := re.fullmatch(r"kestrel_\d+_\d+_([0-9a-fA-F]{64})", key)):
            return name
        hashed = blake3(bytes.fromhex(secret[1]), derive_key_context="kestrel member key v1")
        message = hashed.digest() + self.cluster + bytes([replica])
        token = blake3(message, key=b"kestrel hello token v1".ljust(32, b"\0")).hexdigest(16)
        return f"kestrel-token-{token}.{name}"


def _replica(table: dict[str, Any]) -> Replica:
    return Replica(table["address"], bytes.fromhex(table["public_key"]))


def _handover(text: str) -> Handover:
    try:
        return Handover.FromString(bytes.fromhex(text))
    except (ValueError, DecodeError):
        raise InvalidProof("a handover is written as its message, in hex") from None

"""`cluster.toml`: all that a member needs to reach a cluster and to check its word."""

import re
import tomllib
from dataclasses import dataclass
from os import PathLike
from typing import Any, Self

from blake3 import blake3

TIMELINE_TERMS = 1 << 28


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
    replicas: tuple[Replica, ...]
    timeline: Timeline | None = None
    # The replicas that only serve reads, each with its id.
    observers: tuple[tuple[int, Replica], ...] = ()

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads the file that `kestrel init` wrote."""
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
        return cls(cluster, text["ca_certificate"], replicas, timeline, observers)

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

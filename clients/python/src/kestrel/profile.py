"""`cluster.toml`: all that a member needs to reach a cluster and to check its word."""

import tomllib
from dataclasses import dataclass
from os import PathLike
from typing import Self


@dataclass(frozen=True)
class Replica:
    """One replica as members know it."""

    address: str
    public_key: bytes


@dataclass(frozen=True)
class Profile:
    """A cluster as its members know it. It holds no secret."""

    cluster: bytes
    ca_certificate: str
    replicas: tuple[Replica, ...]

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads the file that `kestrel init` wrote."""
        with open(path, "rb") as file:
            text = tomllib.load(file)
        if text.get("version") != 1:
            raise ValueError(f"{path} is not a cluster profile of version 1")
        replicas = (Replica(r["address"], bytes.fromhex(r["public_key"])) for r in text["replica"])
        return cls(bytes.fromhex(text["cluster"]), text["ca_certificate"], tuple(replicas))

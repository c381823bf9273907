"""Real clusters for the tests, from the binary that `cargo build --release` made."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from kestrel import Client, Profile

ROOT = Path(__file__).resolve().parents[3]
KESTREL = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release/kestrel"
# Only a failing test ever waits this long.
PATIENCE_S = 120
# What each demo account starts with.
FUNDS = 100_000_000


@dataclass
class Dev:
    """A running `kestrel dev`, and the directory that it was started in."""

    home: Path
    profile: Profile
    pids: list[int]

    def key(self, member: int) -> str:
        name = f"member-{member}" if member else "operator"
        return (self.home / f"kestrel-dev/keys/{name}.key").read_text().strip()

    def client(self, member: int, deadline_s: float = PATIENCE_S) -> Client:
        return Client(self.profile, self.key(member), deadline_s)


@contextmanager
def _ports() -> Iterator[int]:
    """A block of ports, by kestrel-lab's rule: it belongs to whoever listens on its first."""
    for first in random.sample(range(12_000, 28_000, 32), 100):
        try:
            claim = socket.create_server(("127.0.0.1", first))
        except OSError:
            continue
        with claim:
            if not any(_is_taken(port) for port in range(first + 1, first + 32)):
                yield first + 1
                return
    raise RuntimeError("no free block of ports")


def _is_taken(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def dev(home: Path, replicas: int, *flags: str) -> Iterator[Dev]:
    with _ports() as base:
        options = f"--json --replicas {replicas} --base-port {base} --console-port 0".split()
        options += flags
        with subprocess.Popen([KESTREL, "dev", *options], cwd=home, stdout=subprocess.PIPE) as run:
            try:
                assert run.stdout
                pids = json.loads(run.stdout.readline())["pids"]
                yield Dev(home, Profile.load(home / "kestrel-dev/cluster.toml"), pids)
            finally:
                run.terminate()

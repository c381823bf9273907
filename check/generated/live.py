"""A cluster from `kestrel init`, with a process for each replica. As a program, it prints the OpenAPI document."""

import os
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPMessage, HTTPSConnection
from pathlib import Path
from typing import NamedTuple

from cluster import KESTREL, PATIENCE_S, ROOT, _ports
from kestrel import Client, Profile
from kestrel.signing import MemberKey

GENERATED = ROOT / "target/generated"
# Member 1's account, member 2's, and what the first holds. A double holds none of these, and a signed integer no id.
PAYER, PAYEE, FUNDS = 2**64 - 3, 2**63 + 1, 2**56 + 1


class Reply(NamedTuple):
    status: int
    headers: HTTPMessage
    body: bytes


class Live:
    def __init__(self, home: Path, stack: ExitStack) -> None:
        self.dir, self._stack = home / "cluster", stack
        self.profile_path, self.authority = self.dir / "cluster.toml", self.dir / "authority/ca.pem"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    @property
    def profile(self) -> Profile:
        return Profile.load(self.profile_path)

    @property
    def address(self) -> str:
        """That of the first voter."""
        return next(iter(self.profile.voters().values())).address

    def key_path(self, member: int) -> Path:
        return self.dir / "keys" / (f"member-{member}.key" if member else "operator.key")

    def key(self, member: int) -> MemberKey:
        return MemberKey(self.key_path(member).read_text(), self.profile.cluster, lifetime_s=3600)

    def client(self, member: int) -> Client:
        return Client(self.profile, self.key_path(member).read_text(), PATIENCE_S)

    def run(self, *words: object) -> None:
        """Runs a command as the operator."""
        settings = {
            "KESTREL_PROFILE": self.profile_path,
            "KESTREL_KEY_FILE": self.key_path(0),
            "XDG_STATE_HOME": self.dir,
        }
        environment = os.environ | {name: str(path) for name, path in settings.items()}
        subprocess.run([KESTREL, *map(str, words)], env=environment, stdout=sys.stderr, check=True, timeout=PATIENCE_S)

    def start(self, replica: int) -> None:
        own = self.dir / f"replica-{replica}"
        command = [
            str(KESTREL),
            "start",
            "--config",
            f"{own}/replica.toml",
            "--set",
            f"witness_dir={self.dir}/witness-{replica}",
        ]
        self.processes[replica] = self._stack.enter_context(subprocess.Popen(command, stdout=sys.stderr))
        self._stack.callback(self.processes[replica].kill)

    def http(self, path: str, authorization: str = "", body: bytes | None = None, address: str = "") -> Reply:
        tls = ssl.create_default_context(cafile=self.authority)
        with closing(HTTPSConnection(address or self.address, context=tls, timeout=PATIENCE_S)) as connection:
            connection.request(
                "POST" if body else "GET", path, body, {"Authorization": authorization} if authorization else {}
            )
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())


@contextmanager
def founded(home: Path, replicas: int, *flags: str) -> Iterator[Live]:
    (home / "genesis.csv").write_text(f"account,member,balance\n{PAYER},1,{FUNDS}\n{PAYEE},2,0\n")
    with _ports() as port, ExitStack() as stack:
        live = Live(home, stack)
        live.run(
            "init",
            "--dir",
            live.dir,
            "--genesis",
            home / "genesis.csv",
            "--no-total",
            "--base-port",
            port,
            "--replicas",
            replicas,
            *flags,
        )
        for replica in range(replicas):
            live.start(replica)
        live.run("bootstrap", "--dir", live.dir)
        yield live


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, founded(Path(scratch), 1) as cluster:
        sys.stdout.buffer.write(cluster.http("/openapi.json").body)

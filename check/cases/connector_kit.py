"""A member's `kestrel connect`, as its hub uses it."""

import atexit
import json
import subprocess
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from typing import Any

from cluster import KESTREL, PATIENCE_S, Cluster
from files_kit import interbank, pacs_008, redated, tag


def rent(name: str, number: int) -> str:
    """A message of 7.00. Those with one number are copies, with their own MsgId, UETR and CreDtTm."""
    ids = tag("EndToEndId", f"LEASE-{number}") + tag("TxId", f"T-{number}") + tag("UETR", uuid.uuid4())
    return redated(pacs_008(f"{name}-{number}", [interbank(ids, "7.00", 101, 1, 201, 2)]))


class Connector:
    def __init__(self, cluster: Cluster, member: int, program: Path = KESTREL) -> None:
        self.command = [program, "connect", "--json", "--profile", cluster.dir / "cluster.toml"]
        self.command += ["--key", cluster.key(member), "--deadline-ms", str(PATIENCE_S * 1_000)]
        self.start()
        atexit.register(self.kill)

    def start(self) -> None:
        self.process = subprocess.Popen([*self.command, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
        assert self.process.stdout
        started = json.loads(self.process.stdout.readline())
        with open(started["token_file"]) as file:
            self.url, self.token = started["url"], file.read().strip()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def open(self, query: str = "", body: bytes | None = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"{self.url}/v1/messages?{query}", body, headers)
        try:
            return urllib.request.urlopen(request, timeout=4 * PATIENCE_S)
        except urllib.error.HTTPError as error:
            return error

    def send(self, message: str | dict[str, Any], query: str = "") -> tuple[int, str]:
        """The code of the answer, and its `kestrel-status`. The whole answer goes into the case's record."""
        with self.open(query, (message if isinstance(message, str) else json.dumps(message)).encode()) as answer:
            print(f"The connector answers {answer.status}: {answer.read().decode()[:400].strip()}")
            return answer.status, answer.headers.get("kestrel-status", "")

"""A bank's hub, which reads its connector's stream and answers as the manual says."""

import contextlib
import http.client
import json
import re
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from cluster import PATIENCE_S
from connector_kit import Connector
from files_kit import Office, iban, interbank, now, pacs_008, tag

PAYERS_IBAN, PAYEES_IBAN = iban(11), iban(21)
Message = str | bytes | dict[str, Any] | list[Any]


class Hub(Connector):
    def call(self, path: str, headers: dict[str, str] | None = None, method: str = "GET") -> Any:
        """The open answer to any request without a body."""
        headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
        request = urllib.request.Request(self.url + path, headers=headers, method=method)
        try:
            return urllib.request.urlopen(request, timeout=4 * PATIENCE_S)
        except urllib.error.HTTPError as error:
            return error

    def post(self, message: Message, query: str = "", quiet: bool = False) -> tuple[int, str, str]:
        """The code of the answer, its `kestrel-status` and its body."""
        body = message if isinstance(message, str | bytes) else json.dumps(message)
        with self.open(query, body.encode() if isinstance(body, str) else body) as answer:
            text = answer.read().decode()
        if not quiet:
            print(f"  The connector answers {answer.status}:", re.sub(r">\s+<", "><", text).strip()[-420:])
        return answer.status, answer.headers.get("kestrel-status", ""), text

    def sent(self, message: Message, query: str = "") -> Any:
        """The outcome of a message's one transaction, which must have one."""
        code, _, text = self.post(message, f"format=json&{query}")
        assert code == 200
        answer = json.loads(text)
        return answer[0] if isinstance(answer, list) else answer

    def events(self, query: str = "format=json") -> list[tuple[str, Any, str]]:
        """Each event so far: its name, its data and its cursor."""
        with self.open(f"follow=false&{query}") as stream:
            assert stream.status == 200, (stream.status, stream.read())
            blocks = stream.read().decode().split("\n\n")
        fields = [dict(line.split(": ", 1) for line in it.split("\n") if line) for it in blocks]
        return [
            (it["event"], json.loads(it["data"]) if it["data"][0] == "{" else it["data"], it["id"])
            for it in fields
            if "event" in it
        ]

    def last(self, name: str, query: str = "format=json") -> Any:
        return [data for event, data, _ in self.events(query) if event == name][-1]

    def restart(self) -> None:
        self.kill()
        self.start()


class EventSource:
    """Reads as npm's `eventsource` and Java's `okhttp-eventsource` do. It remembers only an id that comes with data,
    reconnects after any break, and gives up for good at any status but 200."""

    def __init__(self, hub: Hub, query: str) -> None:
        self.hub, self.query, self.cursor = hub, query, ""
        self.answers: list[int] = []
        self.data: list[str] = []
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while set(self.answers) <= {200}:
            headers = {"Accept": "text/event-stream"} | ({"Last-Event-ID": self.cursor} if self.cursor else {})
            with contextlib.suppress(OSError, http.client.HTTPException):
                self.read(self.hub.call(f"/v1/messages?{self.query}", headers))
            time.sleep(0.2)

    def read(self, stream: Any) -> None:
        with stream:
            self.answers.append(stream.status)
            fields: dict[str, str] = {}
            for line in stream:
                name, _, value = line.decode().removesuffix("\n").partition(": ")
                fields[name] = value
                if line == b"\n":
                    if "data" in fields:
                        self.cursor = fields["id"]
                        self.data.append(fields["data"])
                    fields = {}

    def has(self, text: str) -> bool:
        return any(text in it for it in self.data)


def eventually(holds: Callable[[], object]) -> bool:
    deadline = time.monotonic() + PATIENCE_S
    while not holds() and time.monotonic() < deadline:
        time.sleep(0.05)
    return bool(holds())


def hub_at(cluster: Any, member: int, replica: int) -> Hub:
    """A connector whose gateway is this replica. On one machine all are equally near, so it reaches no other."""
    site, ports = Path(tempfile.mkdtemp()), iter(range(1, 8))
    addresses = re.findall(r'address = "[^"]*"', profile := (cluster.dir / "cluster.toml").read_text())
    for address in addresses[:replica] + addresses[replica + 1 :]:
        profile = profile.replace(address, f'address = "127.0.0.1:{next(ports)}"')
    (site / "cluster.toml").write_text(profile)
    elsewhere: Any = SimpleNamespace(dir=site, key=cluster.key)
    hub = Hub(elsewhere, member)
    assert hub.post({"type": "status", "id": "none"}, quiet=True)[0] == 404
    return hub


def two_banks() -> tuple[Office, Hub, Hub]:
    """Each bank is known by its BIC and its settlement account."""
    office = Office(replicas=1).open()
    office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
    return office, Hub(office, 1), Hub(office, 2)


def later() -> str:
    """The time of an instruction that counts as made just now, since each counts as a minute older than it says."""
    return (datetime.now(UTC) + timedelta(seconds=60)).isoformat()


def payment(kind: str, id: str, amount: str, payer: int, payee: int, **more: Any) -> dict[str, Any]:
    parties = {"debtor": {"account": str(payer)}, "creditor": {"account": str(payee)}}
    return {"type": kind, "id": id, "instructed": now(), "amount": amount, "currency": "EUR"} | parties | more


def between_customers(kind: str, id: str, **more: Any) -> dict[str, Any]:
    """A payment of 10.00 between customers of the `two_banks`."""
    debtor = {"name": "Example Bakery", "account": PAYERS_IBAN, "bic": "ALPHDEFF"}
    creditor = {"name": "Example Mill", "account": PAYEES_IBAN, "bic": "BETANL2A"}
    return payment(kind, id, "10.00", 101, 201, debtor=debtor, creditor=creditor) | more


def credit_transfer(name: str, rest: str = "") -> str:
    """Likewise as a pacs.008 with no UETR. Its MsgId, EndToEndId and TxId are M-, E- and T- with the name."""
    ids = tag("EndToEndId", f"E-{name}") + tag("TxId", f"T-{name}")
    transaction = interbank(ids, "10.00", PAYERS_IBAN, "ALPHDEFF", PAYEES_IBAN, "BETANL2A")
    return pacs_008(f"M-{name}", [transaction.replace("</CdtTrfTxInf>", rest + "</CdtTrfTxInf>")])


def originals(name: str) -> str:
    return tag("OrgnlEndToEndId", f"E-{name}") + tag("OrgnlTxId", f"T-{name}")


def text_of(message: str, name: str) -> str | None:
    """The text of an element, just as it is written."""
    found = re.search(f"<{name}>([^<]*)</{name}>", message)
    return found[1] if found else None


def repeating(message: str, *names: str) -> str:
    """The elements with which an answer or a return repeats these of a pacs.008."""
    return "".join(tag(f"Orgnl{name}", text) for name in names if (text := text_of(message, name)))

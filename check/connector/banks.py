"""Real connectors for the tests, and the messages that a hub sends them. Whatever comes back is validated."""

import json
import os
import re
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from cluster import KESTREL, PATIENCE_S, ROOT
from schema import validate

INSTANT = (ROOT / "docs/files/instant.xml").read_text()
IBANS = {1: "DE89370400440532013000", 2: "NL91ABNA0417164300"}


@dataclass
class Answer:
    code: int
    status: str | None
    text: str

    def json(self) -> Any:
        return json.loads(self.text)

    def find(self, name: str) -> str | None:
        return ElementTree.fromstring(self.text).findtext(f".//{{*}}{name}")


@dataclass
class Event:
    kind: str
    data: str
    cursor: str


class Connector:
    """One member's `kestrel connect`, which can be killed and started again at the same address."""

    def __init__(self, home: Path, member: int, *flags: str) -> None:
        self.home, self.port = home, 0
        self.command = [str(KESTREL), "connect", "--json", f"--deadline-ms={PATIENCE_S * 1000}"]
        self.command += flags if "--key" in flags else ["--as", str(member), *flags]
        self.start()

    def start(self) -> None:
        command = [*self.command, f"--listen=127.0.0.1:{self.port}"]
        self.process = subprocess.Popen(command, cwd=self.home, stdout=subprocess.PIPE)
        assert self.process.stdout
        started = json.loads(self.process.stdout.readline())
        self.url, self.token_file = started["url"], self.home / started["token_file"]
        self.port, self.token = int(self.url.rpartition(":")[2]), self.token_file.read_text().strip()

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()

    @contextmanager
    def open(self, method: str, path: str, body: Any = None, **headers: str) -> Iterator[HTTPResponse]:
        with closing(HTTPConnection("127.0.0.1", self.port, timeout=4 * PATIENCE_S)) as connection:
            headers = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request(method, path, body, {"authorization": f"Bearer {self.token}"} | headers)
            yield connection.getresponse()

    def ask(self, method: str, path: str, body: Any = None, **headers: str) -> Answer:
        with self.open(method, path, body, **headers) as response:
            text = response.read().decode()
            if response.getheader("content-type") == "application/xml":
                validate(text)
            return Answer(response.status, response.getheader("kestrel-status"), text)

    def send(self, message: str | bytes | dict[str, Any] | list[Any], query: str = "") -> Answer:
        text = message if isinstance(message, str | bytes) else json.dumps(message)
        return self.ask("POST", f"/v1/messages?{query}", text.encode() if isinstance(text, str) else text)

    def events(self, query: str = "", **headers: str) -> Iterator[Event]:
        """Those that only give the cursor too, whose kind is empty."""
        with self.open("GET", f"/v1/messages?{query}", **headers) as response:
            if response.status == 503:
                raise ConnectionError(response.read())
            assert response.status == 200, response.read()
            fields: dict[str, str] = {}
            for line in response:
                if line == b"\n":
                    if fields.get("data", "").startswith("<"):
                        validate(fields["data"])
                    kind = fields.get("event", "")
                    assert kind != "cursor" or "follow=false" not in query, "a stream that ends has no such event"
                    yield Event("" if kind == "cursor" else kind, fields.get("data", ""), fields["id"])
                    fields = {}
                else:
                    name, _, value = line.decode(errors="replace").removesuffix("\n").partition(": ")
                    fields[name] = value

    def so_far(self, query: str = "", **headers: str) -> list[Event]:
        return [it for it in self.events(f"follow=false&{query}", **headers) if it.kind]

    def wait_for(self, kind: str, text: str, query: str = "") -> Event:
        deadline = time.monotonic() + PATIENCE_S
        for event in self.events(query):
            if event.kind == kind and text in event.data:
                return event
            assert time.monotonic() < deadline, f"no {kind} has {text}"
        raise AssertionError("the stream ended")


@contextmanager
def connector(home: Path, member: int, *flags: str) -> Iterator[Connector]:
    started = Connector(home, member, *flags)
    try:
        yield started
    finally:
        started.kill()


def kestrel(home: Path, command: str, *more: str, code: int = 0) -> str:
    """Its standard output and then its standard error."""
    environment = os.environ | {"XDG_STATE_HOME": str(home)}
    arguments = [str(KESTREL), *command.split(), *more]
    done = subprocess.run(
        arguments, cwd=home, env=environment, capture_output=True, text=True, stdin=subprocess.DEVNULL
    )
    assert done.returncode == code, done.stdout + done.stderr
    return done.stdout + done.stderr


def balance(home: Path, account: int) -> int:
    return int(json.loads(kestrel(home, f"balance {account} --json"))["account"]["balance"])


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def fresh() -> str:
    return uuid.uuid4().hex


def pacs_008(**texts: str | None) -> str:
    """The manual's instant payment with new ids, and with these elements changed or left out."""
    message = INSTANT.replace("<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>", "")
    new: dict[str, str | None] = {name: fresh()[:30] for name in ("MsgId", "EndToEndId", "TxId")}
    for name, text in (new | {"UETR": str(uuid.uuid4()), "CreDtTm": now()} | texts).items():
        message, count = re.subn(
            f"(<{name}\\b[^>]*>).*?(</{name}>)", "" if text is None else f"\\g<1>{text}\\2", message
        )
        assert count == 1, name
    return message


def element(message: str, name: str) -> str:
    text = ElementTree.fromstring(message).findtext(f".//{{*}}{name}")
    assert text is not None, f"{message} has no {name}"
    return text


def pacs_002(names: str, status: str = "<TxSts>ACCP</TxSts>") -> str:
    header = f"<GrpHdr><MsgId>{fresh()}</MsgId><CreDtTm>{now()}</CreDtTm></GrpHdr>"
    return f"<Document><FIToFIPmtStsRpt>{header}<TxInfAndSts>{names}{status}</TxInfAndSts></FIToFIPmtStsRpt></Document>"


def pacs_004(uetr: str, amount: str, name: str) -> str:
    message = (ROOT / "docs/files/pacs.004.xml").read_text().replace("7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11", uetr)
    return message.replace("BETA-0002", name).replace("10.00", amount).replace("2027-01-08T10:00:00Z", now())


def payment(kind: str = "offer", **fields: Any) -> dict[str, Any]:
    """From member 1 to member 2. An offer outlasts any test."""
    parties = {"debtor": {"name": "Zoë", "account": IBANS[1]}, "creditor": {"name": "Mill", "account": IBANS[2]}}
    lifetime = {"lifetime_ms": 3_600_000} if kind == "offer" else {}
    usual = {"type": kind, "id": str(uuid.uuid4()), "instructed": now(), "amount": "1.00", "currency": "EUR"}
    return usual | parties | lifetime | fields


def camt_029(payment_id: str, name: str) -> str:
    reason = "<CxlStsRsnInf><Rsn><Prtry>AM04</Prtry></Rsn></CxlStsRsnInf>"
    refusal = f"<TxInfAndSts><CxlStsId>{name}</CxlStsId><OrgnlUETR>{payment_id}</OrgnlUETR>{reason}</TxInfAndSts>"
    header = f"<Assgnmt><Id>{fresh()}</Id><CreDtTm>{now()}</CreDtTm></Assgnmt><Sts><Conf>RJCR</Conf></Sts>"
    return f"<Document><RsltnOfInvstgtn>{header}<CxlDtls>{refusal}</CxlDtls></RsltnOfInvstgtn></Document>"

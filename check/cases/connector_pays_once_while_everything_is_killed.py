# Verdict: holds (files)
# Verdict under rules 9999: holds (files)
"""Two banks each run two connectors, which are killed again and again, as the replicas are. One bank sends transfers
and offers in every form, each twice at once, and some as files too. The other answers from its stream.

Promised: each is paid at most once, every 200 is true, and each stream has every message once.
"""

import json
import random
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import count
from pathlib import Path
from threading import Event
from typing import Any

from cluster import PATIENCE_S
from connector_kit import Connector
from desk import PATIENT
from files_kit import Office, interbank, now, pacs_008, redated, tag, verdict

PAYMENTS, PAID, BROKEN_OFF = 600, ("settled", "accepted"), (OSError, HTTPException)
office = Office(replicas=3).open()
hubs = {member: [Connector(office, member) for _ in range(2)] for member in (1, 2)}
told: dict[str, set[str]] = defaultdict(set)
streams: dict[int, list[dict[str, Any]]] = {1: [], 2: []}
is_sent, is_over = Event(), Event()


def insist(member: int, message: str, query: str = "") -> str:
    deadline = time.time() + 3 * PATIENCE_S
    while time.time() < deadline:
        with suppress(*BROKEN_OFF), random.choice(hubs[member]).open(query, message.encode()) as answer:
            if answer.status != 503:
                return answer.headers["kestrel-status"] if answer.status == 200 else answer.read().decode()
        time.sleep(0.1)
    return "no answer"


def pay(number: int) -> None:
    name, amount, is_offer = f"P-{number}", f"{number + 1}.00", number % 2
    if number % 3 == 0:
        fields = {"id": random.choice([name, str(uuid.uuid4())]), "instructed": now(), "reference": name}
        fields |= {"amount": amount, "currency": "EUR", "type": "offer" if is_offer else "transfer"}
        more = {"debtor": {"account": "101"}, "creditor": {"account": "201"}}
        lifetime = {"lifetime_ms": random.choice([30, 300, 3_000])} if is_offer else {}
        message, query = json.dumps(fields | more | lifetime), ""
    else:
        ids = tag("EndToEndId", name) + tag("TxId", name) + random.choice(["", tag("UETR", uuid.uuid4())])
        message = redated(pacs_008(name, [interbank(ids, amount, 101, 1, 201, 2)]))
        query = "lifetime-ms=3000" if is_offer else "settle=true"
    with ThreadPoolExecutor(2) as both:
        answers = [both.submit(insist, 1, message, query) for _ in range(2)]
        if query and number % 7 == 0:
            Path(name).write_text(message)
            option = "--lifetime-ms 3000" if is_offer else "--settle"
            office.cli(*f"file send {name} {option} {PATIENT}".split(), member=1, seconds=5 * PATIENCE_S)
    told[name] |= {it.result() for it in answers}


def read(hub: Connector, query: str):
    """Each whole event's data, if it has any, and the cursor that follows it."""
    with hub.open(f"format=json&{query}") as stream:
        assert stream.status in (200, 503), stream.read()
        fields: dict[bytes, bytes] = {}
        for line in stream if stream.status == 200 else ():
            if line == b"\n" and b"id" in fields:
                yield json.loads(fields.get(b"data", "null")), fields[b"id"].decode()
                fields = {}
            elif line.endswith(b"\n"):
                fields[line.partition(b": ")[0]] = line[:-1].partition(b": ")[2]


def follow(member: int, answering: ThreadPoolExecutor) -> None:
    cursor, is_last = "earliest", False
    while not is_last:
        is_last = is_over.is_set()
        with suppress(*() if is_last else BROKEN_OFF):
            for event, after in read(random.choice(hubs[member]), f"cursor={cursor}&follow={not is_last}".lower()):
                cursor = after
                streams[member] += [event] if event else []
                if event and event["type"] == "incoming.offered":
                    answer = {"type": random.choice(["accept"] * 4 + ["reject"]), "id": event["id"], "payer": 1}
                    answering.submit(insist, 2, json.dumps(answer))
                if not is_last and (is_over.is_set() or random.random() < 0.02):
                    break


def kill() -> None:
    for turn in count():
        if is_sent.wait(random.random() / 2):
            return
        hub = random.choice(hubs[random.choice([1, 1, 2])])
        hub.kill()
        hub.start()
        if turn % 4 == 0:
            office.stop(replica := random.randrange(3))
            office.start(replica)
            assert office.ready(replica)


with ThreadPoolExecutor(3) as others, ThreadPoolExecutor(16) as answering:
    readers, killer = [others.submit(follow, member, answering) for member in streams], others.submit(kill)
    try:
        with ThreadPoolExecutor(6) as payers:
            list(payers.map(pay, range(PAYMENTS)))
        is_sent.set()
        killer.result()
        deadline = time.time() + PATIENCE_S
        while int(office.api(0, "/v1/accounts/101")["account"]["held"]) and time.time() < deadline:
            time.sleep(0.2)
    finally:
        is_sent.set()
        is_over.set()
    [it.result() for it in readers]

faults, gained = [], office.gained(201)
for member, events in streams.items():
    if events != [event for event, _ in read(hubs[member][0], "follow=false") if event]:
        faults.append(f"member {member}'s stream differs from one that is read in one go")
    ends = [it for it in events if not it["type"].endswith("offered")]
    paid = Counter(it["reference"] for it in ends if it["type"].endswith(PAID))
    if (booked := sum(100 * (int(name[2:]) + 1) for name in paid)) != gained or max(paid.values()) > 1:
        faults.append(f"member {member} books {booked} cents, and {gained} have moved")
    ended = {it["reference"]: it["type"].partition(".")[2] for it in ends}
    for name, answers in told.items():
        true = {"settled" if name in paid else "rejected" if ended.get(name) == "rejected" else "refused"}
        true |= {"offered"} if ended.get(name, "settled") not in ("settled", "refused") else set()
        faults += [f"{name} was told {answers}, and has {ended.get(name)}"] * (not answers <= true)
print(Counter(it["type"] for it in streams[1]), Counter(answer for it in told.values() for answer in it))
verdict(*faults[:5])

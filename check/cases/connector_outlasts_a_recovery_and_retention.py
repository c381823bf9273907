# Verdict under rules 9999: holds (files)
"""Two connectors keep running while a recovery loses some payments, and while the floor then passes them all.

Promised: a lost payment that is sent again, with the option for that, is made once, and a kept one is never made
again. A reader that has seen lost messages is told so, whether it follows the stream or resumes it later.
"""

import json
import shutil
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

from cluster import PATIENCE_S
from connector_kit import Connector
from files_kit import Office, interbank, now, pacs_008, redated, tag, verdict
from hub_kit import later

office = Office(replicas=3).open()
payer, payee = Connector(office, 1), Connector(office, 2)


def payments(name: str, instructed: str = "") -> list[tuple[str, str]]:
    """Each pays 100 cents."""
    fields = {"type": "transfer", "id": f"{name}-json", "amount": "1.00", "currency": "EUR"}
    fields["instructed"] = instructed or now()
    parties = {"debtor": {"account": "101"}, "creditor": {"account": "201"}, "reference": name}
    ids = tag("EndToEndId", name) + tag("TxId", name) + tag("UETR", uuid.uuid4())
    message = redated(pacs_008(name, [interbank(ids, "1.00", 101, 1, 201, 2)]))
    return [(json.dumps(fields | parties), ""), (message, "settle=true&format=json")]


def send(messages: list[tuple[str, str]]) -> set[int]:
    codes, deadline = set(), time.time() + 2 * PATIENCE_S
    for message in messages:
        while (code := payer.send(*message)[0]) == 503 and time.time() < deadline:
            time.sleep(0.2)
        codes.add(code)
    return codes


def read(query: str, references: list[str], cursors: list[str]) -> int:
    with payee.open(f"format=json&{query}") as stream, suppress(HTTPException, OSError):
        for line in stream if stream.status == 200 else ():
            name, _, value = line.decode().strip().partition(": ")
            references += [json.loads(value)["reference"]] if name == "data" else []
            cursors += [value] if name == "id" else []
            if "after" in references:
                break
    return stream.status


kept, lost, followed, cursors, faults = payments("kept"), payments("lost"), [], [], []
follower = ThreadPoolExecutor(1).submit(read, "", followed, cursors)
assert send(kept) == {200}
office.api(2, "/v1/accounts/101")
office.stop(2)
assert send(lost) == {200}
deadline = time.time() + PATIENCE_S
while followed.count("lost") < 2:
    assert time.time() < deadline
    time.sleep(0.1)
office.stop(0, 1)
for replica in 0, 1:
    shutil.rmtree(office.data(replica))
office.start(0, 1, 2)
office.recover()
assert office.gained(201) == 200
while office.newest_height() < int(cursors[-1].partition(":")[0]) + 5:
    office.next_height()

assert send(payments("after", later()) + kept) == {200} and send(lost) == {409}
reconciled = f"after-recovery={office.api(0, '/v1/clients/0')['timeline']}"
assert send([(message, f"{query}&{reconciled}") for message, query in lost] + lost) == {200}
paid = office.gained(201)
faults += [f"{paid} cents are paid, and not 600"] * (paid != 600)
follower.result(2 * PATIENCE_S)
faults += ["a reader follows on from lost messages"] * ("after" in followed)
code = read(f"cursor={cursors[-1]}&follow=false", [], [])
faults += [f"a lost cursor gets {code}"] * (code != 409)

office.forget_history(office.next_height())
codes = send(kept + lost)
faults += [f"old messages get {codes}, and pay again"] * (office.gained(201) != paid)
faults += [f"old messages get {codes}, and not 409"] * (codes != {409})
codes = send(payments("new")[1:])
faults += [f"a new message gets {codes}"] * (codes != {200})
verdict(*faults)

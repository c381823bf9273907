# Verdict: holds (details)
"""A payment's details are as durable as the payment, and only its two parties and the operator read them.

Member 1 pays member 2 while each replica in turn is killed, and one loses its disk. Then every replica, the archive and
a cluster that is restored from a backup must show the payee all details, and member 3 none.
"""

import itertools
import json
import os
import shutil
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from disks_kit import OPENING, Site, transfer, wait_for

PAYER, PAYEE, STRANGER = 1, 2, 3
site = Site().found()
gateways, lengths = itertools.cycle(site.all), itertools.cycle([2048, 1, 300, 0, 127, 128, 777])
sent, places, is_over = {}, {}, threading.Event()


def submit(member, requests):
    """Tries one gateway after another, until one gives only final answers."""

    def attempt():
        batch = {"client": "0", "requests": requests}
        answers = site.call(next(gateways), "/v1/batches", batch, member, 10).get("answers", [])
        return not {it["verdict"] for it in answers} & {"history_missing", "over_bound"} and answers

    return wait_for(attempt, f"a batch of member {member} is answered")


def settle(member, requests):
    answers = submit(member, requests)
    assert all(it["verdict"] == "settled" for it in answers), answers
    return [(it["height"], it["index"]) for it in answers]


def send(member, *operations):
    requests = [it | {"payment_id": str(uuid.uuid4()), "details": os.urandom(next(lengths)).hex()} for it in operations]
    ids = [it["payment_id"] for it in requests]
    places.update(zip(ids, settle(member, requests), strict=True))
    sent.update((it["payment_id"], (member, it)) for it in requests)
    return ids


def pay():
    while not is_over.wait(0.05):
        offer = {"offer": {"transfer": transfer(101, 201, 3), "lifetime_ms": 3_600_000}}
        paid, offered = send(PAYER, {"transfer": transfer(101, 201, 2)}, offer)
        settle(PAYEE, [{"accept": {"payer": str(PAYER), "payment_id": offered}}])
        back = {"transfer": transfer(201, 101, 1), "payer": str(PAYER), "payment_id": paid, "reason": "AC04"}
        send(PAYEE, {"return_payment": back})


def await_payments():
    before = len(sent)
    wait_for(lambda: len(sent) > before + 9 or payer.done(), "the members pay")


def read(i, path, member):
    def attempt():
        answer = site.api(i, path, member=member)
        return answer.get("code") != "history_missing" and answer

    return wait_for(attempt, f"replica {i} has the history for {path}")


def pages(i, path, member, is_last):
    cursor = ""
    while True:
        yield (page := read(i, path + cursor, member))
        if is_last(page):
            return
        cursor = "&cursor.height={height}&cursor.index={index}".format(**page["next"])


def fed(i, member):
    """The details that a member's feed gives it of the payments to it."""
    last, found = max(int(height) for height, _ in places.values()), {}
    path = f"/v1/feed?from_earliest=true&to_height={last}"
    for page in pages(i, path, member, lambda page: int(page["next"]["height"]) > last):
        offers = [it for it in page.get("events", []) if it["event"]["kind"] == "offered"]
        credits = [credit for it in page["entries"] if "sent" not in it for credit in it["received"]]
        found |= {it["event"]["payment_id"]: it.get("details", "") for it in offers}
        found |= {it["payment_id"]: it.get("details", "") for it in credits}
    return found


def details_in(entries):
    return {it["payment_id"]: it.get("details", "") for it in entries}


def expected(*senders):
    return {id: request["details"] for id, (member, request) in sent.items() if member in senders}


def check():
    for i in site.all:
        assert [fed(i, it) for it in (PAYER, PAYEE, STRANGER)] == [expected(PAYEE), expected(PAYER), {}], i
        statement = pages(i, "/v1/accounts/201/statement?with_details=true", PAYEE, lambda page: "next" not in page)
        assert details_in(it for page in statement for it in page["entries"]) == expected(PAYER, PAYEE), i
        assert read(i, "/v1/accounts/201/statement?with_details=true", STRANGER)["code"] == "not_found"
        assert int(read(i, "/v1/accounts/201", PAYEE)["account"]["balance"]) == OPENING + 4 * len(sent) // 3
    for id, (member, request) in list(sent.items())[::4]:
        assert settle(member, [request]) == [places[id]]
        assert submit(member, [request | {"details": request["details"][2:] or "0000"}])[0]["verdict"] == "conflict"
        receipt = "/v1/receipts/{}/{}?with_details=true".format(*places[id])
        for reader in 0, PAYER, PAYEE:
            assert read(0, receipt, reader)["request"].get("details", "") == request["details"]
        assert read(0, receipt, STRANGER)["code"] == "not_found"
        assert read(0, f"/v1/payments?payment_id={id}", STRANGER)["entries"] == []


with ThreadPoolExecutor() as threads:
    payer = threads.submit(pay)
    try:
        for i in (*site.all, 0):
            await_payments()
            site.stop(i)
            await_payments()
            if i == 2:
                shutil.rmtree(site.data(i))
            site.start(i)
            assert site.ready(i), site.log(i)[-2000:]
    finally:
        is_over.set()
        payer.result()
check()

archive, backup = site.home / "archive", site.home / "backup"
site.run("backup", "--out", backup)
site.run("audit", backup)
site.run("archive", "--once", "--key", site.key_for_archiver(""), "--to", archive)
whole = json.loads(site.run("archive", "statement", 201, "--from", archive, "--with-details", "--json"))
assert details_in(whole["entries"]) == expected(PAYER, PAYEE)
accepted = whole["entries"][-2]
only = ["--from-height", accepted["height"], "--to-height", accepted["height"]]
part = json.loads(site.run("archive", "statement", 201, "--from", archive, "--with-details", "--json", *only))
assert part["entries"] == [accepted], "an offer from before the period has details too"
first, (_, request) = next(iter(sent.items()))
for options, details in ([], None), (["--with-details"], request["details"]):
    text = site.run("archive", "receipt", "{}:{}".format(*places[first]), "--from", archive, *options)
    assert json.loads(text)["request"].get("details") == details
    (site.home / "receipt.json").write_text(text)
    site.run("verify", site.home / "receipt.json")

site.restore(backup)
site.found(is_restored=True)
check()
print(f"holds, with {len(sent)} payments")

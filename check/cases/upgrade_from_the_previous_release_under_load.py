# Verdict: holds (upgrade)
"""Follows the upgrade guide from the real program of release 0.4.0, while members pay by number and by id.

Each replica is upgraded in turn, one is rolled back, and each release rebuilds an empty disk from the other. Then the
new rules are activated, and a backup that 0.4.0 took is restored. Every payment must settle once, and its repeat must
be given its first place.
"""

import itertools
import json
import os
import shutil
import signal
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import KESTREL
from disks_kit import OPENING, Site, transfer, wait_for

PREVIOUS, PAYERS = os.environ["KESTREL_0_4"], (1, 2, 3, 4)
site = Site(PREVIOUS, replicas=7, init=["--bearer-only"]).found()
paid, is_over = {member: [] for member in PAYERS}, threading.Event()


def settle(member, requests):
    """Tries one gateway after another, and returns the places."""
    gateways, batch = itertools.cycle(site.all), {"client": "1", "requests": requests}

    def attempt():
        answers = site.call((member + next(gateways)) % 7, "/v1/batches", batch, member, 10).get("answers", [])
        assert {it["verdict"] for it in answers} <= {"settled", "history_missing", "over_bound"}, answers
        return all(it["verdict"] == "settled" for it in answers) and [(it["height"], it["index"]) for it in answers]

    return wait_for(attempt, f"a batch of member {member} settles")


def pay(member):
    seqs = itertools.count(20 * len(paid[member]) + 1)
    while not is_over.wait(0.02):
        names = [{"seq": str(next(seqs))} if member % 2 else {"payment_id": str(uuid.uuid4())} for _ in range(20)]
        requests = [name | {"transfer": transfer(f"{member}01", 905, 1)} for name in names]
        paid[member].append((requests, settle(member, requests)))


def await_payments():
    before = {member: len(paid[member]) for member in PAYERS}
    wait_for(lambda: all(len(paid[member]) > before[member] + 10 for member in PAYERS), "every member pays")


def install(program, i, is_emptied=False):
    site.stop(i, how=signal.SIGTERM)
    if is_emptied:
        shutil.rmtree(site.data(i))
        site.reboot(i)
    site.start(i, program=program)
    assert site.ready(i), site.log(i)[-2000:]
    await_payments()


def check(batches):
    """Repeats these, after which every replica must show each as paid once."""
    for member in PAYERS:
        assert all(settle(member, requests) == places for requests, places in batches[member])
        for i in site.all:
            balance = site.api(i, f"/v1/accounts/{member}01", member=member)["account"]["balance"]
            assert int(balance) == OPENING - 20 * len(batches[member]), (member, i, balance)


def under_load(work):
    is_over.clear()
    with ThreadPoolExecutor() as threads:
        payers = [threads.submit(pay, member) for member in PAYERS]
        try:
            work()
        finally:
            is_over.set()
            for payer in payers:
                payer.result()


def upgrade():
    install(KESTREL, 0, is_emptied=True)
    for i in range(1, 7):
        install(KESTREL, i)
    site.program = KESTREL
    install(PREVIOUS, 3)
    install(PREVIOUS, 3, is_emptied=True)
    code, said = site.cli("rules", "activate", 5)
    assert code == 3, said
    install(KESTREL, 3)
    site.run("rules", "activate", 5)
    await_payments()
    assert json.loads(site.run("rules", "show", "--json"))["rules"] == 5

    site.stop(5, how=signal.SIGTERM)
    site.start(5, program=PREVIOUS)
    assert site.exits(5, seconds=60) == [78], site.log(5)[-2000:]
    install(KESTREL, 5)


under_load(await_payments)
backed_up = {member: list(batches) for member, batches in paid.items()}
site.run("backup", "--out", site.home / "backup")
under_load(upgrade)
check(paid)

site.restore(site.home / "backup")
site.found(is_restored=True)
check(backed_up)
print(f"holds, with {20 * sum(map(len, paid.values()))} payments")

# Verdict: holds (whole-answers)
"""A statement whose older history is gone, and a list of a client's highest ranges, must say what they leave out."""

import json
import sys
import time

from bank import OPENING, Ledger, transfer

ledger = Ledger()
payment = {"transfer": transfer(101, 201, 1)}


def require(holds: object, bug: str) -> None:
    if not holds:
        print("BUG:", bug)
        sys.exit(1)


def use(*seqs: int) -> None:
    requests = [{"seq": str(seq)} | payment for seq in seqs]
    assert len(ledger.api(0, "/v1/batches", {"client": "2", "requests": requests})["answers"]) == len(seqs)


use(*range(2, 2049, 2))
client = ledger.api(0, "/v1/clients/2")
assert len(client["used"]) == 1024 and "truncated" not in client
use(3000)
client = ledger.api(0, "/v1/clients/2")
assert [int(used["first"]) for used in client["used"]] == [*range(4, 2049, 2), 3000]
require(client.get("truncated"), "1,024 of 1,025 ranges pass for all of them")

STATEMENT = "/v1/accounts/101/statement"
assert "truncated_before" not in ledger.api(0, STATEMENT)
floor = ledger.send(1, payment)["height"]
ledger.raise_floor(floor)
while ledger.api(0, f"{STATEMENT}?from_height=1").get("code") != "too_old":
    time.sleep(0.1)
page = ledger.api(0, STATEMENT)
assert len(page["entries"]) == 1
require(page.get("truncated_before") == floor, "one of 1,026 entries passes for the whole statement")
assert "truncated_before" not in ledger.api(0, f"{STATEMENT}?from_height={floor}")

opening = f"opening,{floor},,,,,,{OPENING - 1025},"
assert opening in ledger.text(f"{STATEMENT}.csv")[1]
assert opening in ledger.cli("statement", 101, "--csv", member=1)[1]
assert f"before height {floor} is past retention" in ledger.cli("statement", 101, member=1)[1]
assert json.loads(ledger.cli("statement", 101, "--json", member=1)[1])["truncated_before"] == str(floor)

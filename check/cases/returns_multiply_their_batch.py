# Verdict: holds (P57)
"""A payee sends one batch that accepts 200 offers, and returns a part of each just after accepting it.

Promised (docs/limits.md): a member overdraws its rates by at most one batch at each gateway.
What happens: each return holds back the rest of the batch, and the gateway orders the whole batch again for each.
"""

import sys
import uuid

from bank import OPENING, Ledger, transfer

PAIRS, COPIES_MAX = 200, 4
ledger = Ledger()
ids = [str(uuid.uuid4()) for _ in range(PAIRS)]
offer = {"transfer": transfer(101, 201, 10), "lifetime_ms": 600_000}
assert ledger.send(1, *({"payment_id": it, "offer": offer} for it in ids))["verdict"] == "settled"
requests = []
for it in ids:
    payment = {"payer": "1", "payment_id": it}
    giving_back = payment | {"reason": "FOCR", "transfer": transfer(201, 101, 1)}
    requests += [{"accept": payment}, {"payment_id": str(uuid.uuid4()), "return_payment": giving_back}]


def logged() -> int:
    count, height, last = 0, 1, int(ledger.api(0, "/v1/accounts/101")["height"])
    while height <= last:
        page = ledger.api(0, f"/v1/operator/log?from_height={height}&to_height={last}", member=0)
        count += sum(len(block["entries"]) for block in page["blocks"])
        height = int(page["next_height"])
    return count


verdicts, copies, before = {"over_bound"}, [], logged()
while "over_bound" in verdicts:
    answers = ledger.api(0, "/v1/batches", {"client": "0", "requests": requests}, 2)["answers"]
    verdicts, now = {answer["verdict"] for answer in answers}, logged()
    copies, before = [*copies, (now - before) // len(requests)], now
    requests = [it for it, answer in zip(requests, answers, strict=True) if answer["verdict"] == "over_bound"]
    assert "settled" in verdicts, verdicts
assert ledger.balance(0) == OPENING - 9 * PAIRS
print("holds" if max(copies) <= COPIES_MAX else f"BUG: one call wrote its batch to the log {max(copies)} times")
sys.exit(max(copies) > COPIES_MAX)

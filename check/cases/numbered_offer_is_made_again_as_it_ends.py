# Verdict: holds (found)
# Verdict under rules 9999: holds (found)
"""K22. As `offer_is_made_again_as_it_ends`, but each repeat has an unused number.

docs/payment-ids.md: while an offer is open, or its end is retained, "a repeat is too old and never new". Under rules 2,
a repeat that races the acceptance is a new offer, and is paid again.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rules_kit import Books, new_id, transfer, verdict

OFFERS, AMOUNT = 40, 1000
books = Books().found()
offers = [
    {"payment_id": new_id(), "offer": {"transfer": transfer(101, 201, AMOUNT), "lifetime_ms": 3_600_000}}
    for _ in range(OFFERS)
]
books.settle(1, *offers)
books.fill_the_table_of_ids()
books.forget_all_so_far()
assert books.batch(1, offers[0])[0]["verdict"] == "too_old"

renewed = 0
with ThreadPoolExecutor(1) as payee:
    for offer in offers:
        accept = {"accept": {"payer": "1", "payment_id": offer["payment_id"]}}
        first = payee.submit(books.settle, 2, accept)
        time.sleep(0.001)
        repeat = books.batch(1, offer | {"seq": str(next(books.seqs))}, client=5)[0]
        first, second = first.result(), books.settle(2, accept)
        if repeat["verdict"] == "settled":
            renewed += 1
            print(
                f"{offer['payment_id']}: accepted at {first['height']}, made again at {repeat['height']}, accepted at "
                f"{second['height']}"
            )
gained = books.gained(201)
print(f"{OFFERS} offers of {AMOUNT}. The payee has gained {gained}")
assert gained == (OFFERS + renewed) * AMOUNT
verdict([f"{renewed} of {OFFERS} offers were paid twice, although their ends are retained"] if renewed else [])

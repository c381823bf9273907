# Verdict: holds (found)
"""Some old history is past retention. A bank then gets two offers, and sends one batch: it accepts the first and
returns a part of it, and then does the same with the second. Nothing fails.

A batch runs in order (P13), any gateway takes a return while its payment is retained (P173), and `too old` is said only
below the floor (P25). But the second return is `too_old`, which is final, although its payment settles just before it.
The first return held back the rest of the batch, and the gateway looked for the second payment too early.

With --control the floor has not risen, and all four settle.
"""

import sys

from rules_kit import Books, new_id, transfer, verdict

books = Books().found()
books.settle(9, {"seq": "1", "transfer": transfer(901, 902, 1)})
if "--control" not in sys.argv:
    books.forget_all_so_far()
since = books.get("/v1/accounts/101")["height"]

requests = []
for offer in new_id(), new_id():
    made = {"transfer": transfer(101, 201, 500), "lifetime_ms": 600_000}
    books.settle(1, {"payment_id": offer, "offer": made}, since=since)
    name = {"payer": "1", "payment_id": offer}
    back = name | {"transfer": transfer(201, 101, 100), "reason": "AM09"}
    requests += [{"accept": name}, {"payment_id": new_id(), "return_payment": back}]
answers = books.batch(2, *requests, since=since)
print(answers)
assert all(it["verdict"] == "settled" for it in answers[:3])
last = answers[3]["verdict"]
verdict([f"the return of a payment that its batch has just made is {last}"] * (last != "settled"))

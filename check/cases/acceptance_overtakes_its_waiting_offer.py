# Verdict: holds (found)
"""A member makes an offer between its own accounts, and accepts it in the same batch. The offer has to wait: once it is
mistimed, and once it lies behind a return that is held back. No replica fails.

Promised: a batch is executed in order (P13), and under rules 3 every request behind a mistimed one "that is no repeat
gets this verdict too" (operation.proto). What happens: the acceptance overtakes its offer, and is refused as
`unknown_offer`. The member sends the same again, as the offer's verdict tells it to, and the refused acceptance pays.
With --control the offer is dated rightly, and the batch with the return starts with no answer to an unknown offer.
"""

import time

from known_kit import IS_CONTROL, Site, new_id, transfer, verdict

site = Site(replicas=3).open()


def send(requests):
    answers = site.api(0, "/v1/batches", {"client": "0", "requests": requests})["answers"]
    print(words := [it.get("refusal", it["verdict"]) for it in answers])
    return words


def overtakes(before, age_s):
    offer = {"payment_id": new_id(), "offer": {"transfer": transfer(101, 102, 5), "lifetime_ms": 600_000}}
    accept = {"accept": {"payer": "1", "payment_id": offer["payment_id"]}}
    first, second = (send([*before, offer | {"created_s": int(time.time()) - it}, accept]) for it in (age_s, 0))
    return first[-1] == "unknown_offer" and f"behind a {first[-2]} offer, an acceptance was refused, then {second[-1]}"


payment = {"payment_id": new_id(), "transfer": transfer(103, 104, 1)}
back = {"payer": "1", "payment_id": payment["payment_id"], "reason": "AC04", "transfer": transfer(104, 103, 1)}
wrong = [] if IS_CONTROL else [{"accept": {"payer": "2", "payment_id": new_id()}}]
verdict(
    overtakes([], 0 if IS_CONTROL else 60),
    overtakes([*wrong, payment, {"payment_id": new_id(), "return_payment": back}], 0),
)

# Verdict: holds (found)
# Verdict under rules 9999: holds (found)
"""A payment is made with an id and a height as its `since`. A restore loses it, with a few blocks before it.

docs/payment-ids.md: "Send those payments again under the same ids". That height is now above the ledger, so the gateway
refuses it, and must say what to send. A sender that does so is paid once, also when it repeats the payment after the
ledger has passed the lost height and its table has forgotten the id.
With --control the `since` is from before the backup.
"""

from known_kit import IS_CONTROL, Site, new_id, transfer, verdict
from operator_kit import Operator


class Restorable(Operator, Site):
    pass


desk = Restorable(replicas=1).open()
early = desk.next_height()
desk.run("backup --out backup")
late = [desk.pay(0, seq, 2) for seq in range(1, 100)][-1]["height"]
payment = transfer(101, 201, 700, payment_id=new_id(), since=early if IS_CONTROL else late)
first = payment | {"timeline": desk.api(0, "/v1/clients/1")["timeline"]}
assert desk.api(0, "/v1/transfers", first)["verdict"] == "settled"
kept = desk.restore("backup")["restored_height"]
print(answer := desk.api(0, "/v1/transfers", payment))
if "save the last height that it kept" in answer.get("detail", ""):
    payment["since"] = str(kept)
    print(answer := desk.api(0, "/v1/transfers", payment))
if desk.gained(201) != 700:
    verdict(f"the lost payment is {answer.get('code')}: {answer.get('detail')}")

desk.fill_the_table_of_ids()
while int(desk.next_height()) <= int(late):
    pass
print(repeat := desk.api(0, "/v1/transfers", payment), stale := desk.api(0, "/v1/transfers", first))
verdict(
    (paid := desk.gained(201)) != 700 and f"one id of 700 has paid {paid}",
    repeat.get("height") != answer["height"] and "a repeat does not get the first outcome",
    stale.get("code") != "recovered" and "a copy from before the restore is not told of it",
)

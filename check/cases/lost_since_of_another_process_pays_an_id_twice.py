# Verdict under rules 9999: fails (known)
"""A restore loses a payment. One process lowers its `since`, as it is told to, and is paid. Once the floor has reached
the lost height, and the ledger's table has forgotten the id, another process sends the payment with the first `since`.

Hoped for: an id is paid once. What happens: that `since` hides the payment, which is made again.
With --control the second process has the lowered `since` too.
"""

from known_kit import IS_CONTROL, new_id, transfer, verdict
from operator_kit import Operator
from rust_kit import pass_retention

desk = Operator(replicas=1).open()
desk.next_height()
desk.run("backup --out backup")
lost = [desk.pay(0, seq, 2) for seq in range(1, 50)][-1]["height"]
payment = transfer(101, 201, 700, payment_id=new_id(), since=lost)
assert desk.api(0, "/v1/transfers", payment)["verdict"] == "settled"
lowered = payment | {"since": str(desk.restore("backup")["restored_height"])}
print(answer := desk.api(0, "/v1/transfers", lowered))
assert answer["verdict"] == "settled" and int(answer["height"]) < int(lost)

desk.fill_the_table_of_ids()
for _ in range(int(lost)):
    assert desk.api(0, "/v1/transfers", transfer(102, 103, 2, payment_id=new_id()))["verdict"] == "settled"
pass_retention(desk, lost)
print(desk.api(0, "/v1/transfers", lowered if IS_CONTROL else payment))
verdict((paid := desk.gained(201)) != 700 and f"one id of 700 has paid {paid}")

# Verdict: holds (found)
"""In a net currency, members 2 and 3 have a cap of zero, no overdraft, and no money of their own. Each is paid 25,000,
and reserves it for member 4 before the close: one by an offer, and one by a hold. The day is closed and settled as the
guide says, so the central bank pays each its 25,000. Then the offer is accepted, and the hold is confirmed.

Promised (clearing.md, rules.md): a payee gets its money in only one way, and a cap bounds what a member owes the
others. The last close's credit, which is to be paid out, offsets nothing. With --control they reserve it just after the
close.
"""

import sys
import uuid

from desk import OPENING, PATIENT, Desk
from kestrel import Client, Confirm, Hold, Offer, Profile, Transfer

CONTROL, AMOUNT, DAY, HOUR_MS = "--control" in sys.argv, 25_000, "2020-01-01", 3_600_000
desk = Desk(replicas=1, accounts=1, init=["--net", "EUR"]).open()
profile = Profile.load(desk.dir / "cluster.toml")
banks = {it: Client(profile, desk.key(it).read_text(), deadline_s=60) for it in (2, 3, 4)}
for member in 2, 3:
    desk.run(f"member cap {member} --limit 0 {PATIENT}")
    desk.run(f"withdraw {member}01 --amount {OPENING} --reference all {PATIENT}", member)
    desk.run(f"transfer --from 101 --to {member}01 --amount {AMOUNT} {PATIENT}", 1)

if CONTROL:
    desk.run(f"day close {DAY} {PATIENT}")
offer = banks[2].pay(uetr := uuid.uuid4(), Offer(Transfer(201, 401, AMOUNT), HOUR_MS))
hold = banks[3].pay(uuid.uuid4(), Hold(1, Transfer(301, 401, AMOUNT), HOUR_MS))
print(offer, hold)
if not CONTROL:
    desk.run(f"day close {DAY} {PATIENT}")

desk.run(f"day settle {DAY} --member 1 --paid {2 * AMOUNT} {PATIENT}")
for member in 2, 3:
    desk.attempt(f"day settle {DAY} --member {member} --received {AMOUNT} {PATIENT}")
if offer.settled:
    print(banks[4].accept(2, uetr))
if hold.settled:
    print(banks[3].pay(uuid.uuid4(), Confirm(1, Transfer(301, 401, AMOUNT))))

faults = []
for member in 2, 3:
    [position] = desk.api(0, "/v1/member", member=member)["member"]["positions"]
    net_debit, balance = int(position["net_debit"]), int(position["balance"])
    print(member, position)
    if net_debit > 0 or balance < 0:
        faults.append(f"member {member} has a cap of 0, a net debit of {net_debit} and a balance of {balance}")
print("BUG: " + "; ".join(faults) if faults else "holds")
sys.exit(bool(faults))

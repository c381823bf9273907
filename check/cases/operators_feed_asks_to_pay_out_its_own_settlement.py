# Verdict: holds (found)
"""In a net currency the operator owns the scheme's fee account, and member 1 pays it a fee of 25,000. The day is
closed, the central bank pays each net creditor, and the operator records that. Its program pays out every `withdrawn`
event in its feed, as docs/offers.md tells it to.

Promised (docs/clearing.md), of a net settlement: "The operator's feed has no `withdrawn` event for it, since it is
already paid."
What happened in 0.4.0: the settlement of the operator's own position is a `withdrawn` event in its feed, with the same
fields as one for a real withdrawal from that account. So the 25,000 are paid out again.
The case passes if the operator cannot own an account, or if its feed has no such event. With --control the fee account
belongs to member 9.
"""

from kestrel import close_day, settle_net
from settlement_kit import IS_CONTROL, PATIENT, Scheme, verdict

AMOUNT, DAY, FEES, OWNER = 25_000, "2020-01-01", 7777, 9 if IS_CONTROL else 0
scheme = Scheme("--net", "EUR")
if scheme.attempt(f"account open {FEES} --owner {OWNER} --currency EUR {PATIENT}")[0] == 3 and not IS_CONTROL:
    verdict()
assert scheme.transfer(101, FEES, AMOUNT) is None
assert scheme.batch(close_day(DAY)) == [None]
assert scheme.batch(settle_net(1, "EUR", DAY, AMOUNT, "RTGS-1", account=101)) == [None]
assert scheme.batch(settle_net(OWNER, "EUR", DAY, -AMOUNT, "RTGS-2", account=FEES)) == [None]
assert scheme.withdraw(201, 7) is None

payouts = [it for it in scheme.events(0) if it.kind == "withdrawn"]
print(*payouts, sep="\n")
assert any(it.transfer.amount == 7 for it in payouts), "a real withdrawal is not in the feed"
total = sum(it.transfer.amount for it in payouts)
verdict(total != 7 and f"the operator's feed asks for {total} to be paid out, and only 7 were withdrawn")

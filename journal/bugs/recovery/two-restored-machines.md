# Two restored machines bore each other out, and lost a payment

**Status:** fixed.

## How it showed

An independent reading of the rule of doubt found it, and a case showed it on real processes. Two of seven machines were restored, and met three peers that had rebooted and missed a payment. Its number then settled again.

## Cause

One witness's answer promoted every rebooted peer and replaced the saved boot date. A machine that has lost as much time is a witness that shows no loss.

## Fix

Both take [a majority](../../decisions/majority-of-witnesses.md), whose page has the cost.

## Test

`two_restored_machines_bear_each_other_out_and_lose_a_payment.py` and `a_restored_minority_counts_no_peer_outside_itself`.

# K78: The operator's ranges have no limit

**Status:** fixed. It takes rules 5.

## How it showed

A review found it in the code. In the test, a daily key started 20,480 ranges, which is five times a member's default limit.

## Cause

The operator has no limits, so that none can stand in the way of a correction. All its keys shared that, and each range stays in every replica's memory.

## Fix

Each key of the operator's may start 16,384 ranges more than it joins, which its row counts. Approved orders are not counted, and neither is a full key where no approvals are required. A revocation of the key by itself always passes, if it will settle.
A range does not say who started it, so each one that a retirement frees gives every key one back. The counts begin at zero with rules 5, so an upgrade needs no step.

## What was tried or ruled out

| Option | Result |
|---|---|
| One limit on the operator's total, for a daily key's batches | Built earlier, and the script held. But every order adds a range, so sound use would stop the daily key in time. |
| Totals by class of client number, with a higher limit for a stronger role | Not built. It needs no new state, but orders share their numbers with the steps of commands, and with half of all random numbers of 53 bits. A thief would also stop the other keys of its role. |

A key can still add other rows without limit, such as accounts. That is its job.

## Test

[`operators_ranges_have_no_limit.py`](../../../check/cases/operators_ranges_have_no_limit.py) holds, and still fails under rules 4. `a_key_uses_up_only_its_own_ranges_and_can_still_give_itself_up` has the rule.

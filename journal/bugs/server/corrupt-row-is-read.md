# A corrupt row in memory is given out as a balance

**Status:** open.

## How it showed

An independent test of the core flipped one bit of an account's row in a replica's memory. That replica answered 1,099,623,973,453 for a balance of 112,345,677, and went on serving.

## Cause

The digest hashes a row again only when a block edits it, or at a seal. `FinalState::account` reads the row unchecked.

## Fix

None yet. Each row could hold a checksum that reads verify.

## Test

[`corrupt_row_is_answered_as_a_balance`](../../../check/cases/corrupt_row_is_answered_as_a_balance.py) is expected to fail.

# U3: a copy of a logbook that had lost opened again past retention, and paid twice

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-edge.md) of the fix for [W3](W3-two-holders.md) showed this against the Python tests' model of a ledger. The copy had lost after a recovery, and paid a name a second time. Both clients had the same rule.

## Cause

A logbook marks each group of names whose binding it has won with a star, and goes by the stars once the bindings are past retention. The loser's star from before the recovery stayed in its file.

## Fix

A logbook takes back the stars of groups that it finds lost, and all its stars once it has lost to a copy, and syncs that. A binding that is past retention no longer counts as kept: the stars decide.

## Test

`test_past_retention_a_copy_that_lost_after_a_recovery_stays_refused` and `test_past_retention_a_copy_that_lost_and_stayed_open_stays_refused`, in `clients/python/tests/test_forgetting.py`.
For Rust, `the_copy_of_a_logbook_that_wins_after_a_recovery_goes_on`.

## Cost

A file that has lost to a copy is changed: its stars become spaces.

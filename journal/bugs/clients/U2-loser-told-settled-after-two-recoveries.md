# U2: after two recoveries, a copy of a logbook was told "settled" of the other's payment

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-edge.md) of the fix for [W3](W3-two-holders.md) showed this against the Python tests' model of a ledger. Both clients had the same rule.

## Cause

The copy that had lost left a stray binding after each recovery ([U1](U1-logbook-after-a-recovery.md)). The two hid the winner's binding below them, since an opening checked only the last two.

## Fix

An opening checks the last eight bindings, and only reads them. It used to send them again, so a recovery during the opening had them recorded anew, as strays.
Now that each binding names its timeline, the eight matter only for replicas that name none.

## Test

`test_a_copy_that_has_lost_is_told_no_answer_of_the_winner_after_two_recoveries` and `test_an_opening_that_a_recovery_overtakes_leaves_no_binding`, in `clients/python/tests/test_forgetting.py`.

## Cost

An opening takes up to nine linearizable reads.

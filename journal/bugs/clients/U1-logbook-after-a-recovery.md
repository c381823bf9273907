# U1: after a recovery, the copy of a logbook that had lost stopped the one that had won

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-edge.md) of the fix for [W3](W3-two-holders.md) kept two copies of a logbook open through a recovery, on real replicas. The copy that had won was then refused for good. Both clients had this fault.

## Cause

The loser recorded its next binding before it looked for its anchor, which is its last binding in the log. That *stray* binding took a number which the winner needed.

## Fix

The logbook looks *before* it binds. Each binding also [names its timeline](W3-two-holders.md#a-payment-that-outlived-its-binding), so one that is on its way during a recovery is refused.

The same change fixed [U2](U2-loser-told-settled-after-two-recoveries.md), [U3](U3-loser-opens-past-retention.md) and [U4](U4-logbook-stalls-while-a-keeper-is-down.md).

## Test

`test_the_copy_that_goes_on_after_a_recovery_is_not_stopped_by_the_other` in `clients/python/tests/test_forgetting.py`, and for Rust `the_copy_of_a_logbook_that_wins_after_a_recovery_goes_on`.

## Cost

A payment takes as many round trips as before: one thread in Python made 18 a second, in one run like the review's.

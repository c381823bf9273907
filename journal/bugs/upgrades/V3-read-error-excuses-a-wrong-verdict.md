# V3: A passing read error let a wrong verdict go unnoticed for good

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) of the fix for [W11](W11-rollback-past-a-snapshot.md) failed a read of a simulated disk during a build's first start. That start passed over a faulty release's wrong verdict, and no later one checked it.

## Cause

What could not be read counted as gone, and the earlier state that the check needs was then overwritten.

## Fix

A start that cannot read what it must check fails. That in turn caused [R5](R5-kept-file-stops-an-upgrade.md) and [R6](R6-read-error-is-not-restarted.md).

## Test

`a_read_error_during_the_check_does_not_excuse_a_wrong_verdict` in `crates/node/tests/workers`.

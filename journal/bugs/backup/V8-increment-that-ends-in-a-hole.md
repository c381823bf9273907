# V8: Increments could not fill a hole if one of them ended inside it

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) of the fix for [L13](../storage/L13-one-lost-block.md) found this by reading. It takes a long hole in one backup, and frequent increments that hold those blocks.

## Cause

A backup that ended inside another's hole was refused, even if the next increment joined it.

## Fix

Such an end is accepted if it is of a timeline that was kept. That came with the fix for [V2](V2-given-up-blocks-below-a-hole.md).

## Test

`blocks_that_a_recovery_kept_pass_an_audit_below_a_hole_and_increments_fill_it` in `crates/cli/tests/operating/left_out.rs`.

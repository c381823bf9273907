# V2: Payments that a recovery had given up passed an audit and a restore

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) of the fix for [L13](../storage/L13-one-lost-block.md) put the blocks of a backup from before a recovery below a hole in a later one, which takes no key. With backups of three real replicas, `audit` and `restore` took payments that the recovery had given up.

## Cause

The certificate below a hole verified, and was not checked against the timeline.

## Fix

The certificate below each hole, and the end of each backup that is named with one, must be of the last header's timeline, or be kept according to the profile.

## Test

`blocks_that_a_recovery_gave_up_do_not_pass_an_audit_below_a_hole` in `crates/cli/tests/operating/left_out.rs`.

## Cost

If a recovery lies above a hole, the audit needs the profile from after it.

# R5: An unrelated kept file and a gap stopped every upgrade

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) of the fix for [V3](V3-read-error-excuses-a-wrong-verdict.md) gave a simulated disk a gap in its history, and an `unreadable-*` file that had nothing to do with it. Every other build then exited with 78.

## Cause

A start did not know which heights that file holds, so it took the file for one that might fill the gap.

## Fix

The start first finds out which heights each such file may hold. It exits only if blocks that it must check may be among them, and says how to go on.

## Test

`an_unrelated_kept_file_and_a_gap_do_not_stop_an_upgrade` in `crates/node/tests/workers`.

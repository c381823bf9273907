# J11: A start on a full disk needs space before it removes the spared blocks

**Status:** fixed.

## How it showed

On a simulated disk that something else had filled, with a damaged file of history, the start failed for want of space. It succeeded once the files `builds-blocks-*` had been deleted by hand.
The runbook forbids that, and offers a lower retention, which gives up history for good.

## Cause

A start removed the spared files only after it had opened the history. Opening takes space if it must move the blocks that follow a damaged one, or write an index.

## Fix

A start removes them before the history is opened, if the disk has less than the reserve of 2 GiB free. The same start would remove them later anyway.

A review found the same failure under a quota that the free space does not show. A start under a retention now [probes for that](W11-rollback-past-a-snapshot.md), and any start that fails for want of space removes the files.
The error of a quota also counts as that of a full disk now. Before, it bypassed everything that copes with one, such as the second opening of [I8](../retention/I8-start-indexes-before-it-frees.md).

## Test

`a_start_on_a_full_disk_removes_the_spared_files_before_it_needs_space` in `crates/node/tests/workers/builds.rs`.
For quotas, see `the_spared_files_fail_one_start_at_most_under_a_quota` there, and `a_quota_counts_as_a_full_disk` in the store.

# The migration set the floor below blocks that nobody held

**Status:** fixed. The floor starts at the lowest block that anybody holds: see [History is given up only by name](../../decisions/history-by-name.md). The rest of this page describes the first fix.

## How it showed

An independent test of the migration migrated a restored cluster before its first start. The floor was 0, and a rebuilt replica waited for ever. A review had found the same for a gap inside one history (K11).

## Cause

A survey gave only the two ends of the history, and read only the data directory.

## Fix

A survey lists each unbroken run of segments, and the history that a restore has left beside the settings. The floor is where the runs stop joining. Every segment below it is kept as `expired-history-*`, and its heights are named.

## What was tried for the rest

The floor was set to the lowest block that any replica holds, so that the blocks below the gap are served. In the history of `migration_serves_no_block_below_a_gap.py`, the status was then `degraded` with 29 lost blocks, where it had been `healthy`.
A plain `kestrel backup` failed, since it would not be whole. The way out that `status` gives for lost blocks is to raise the floor, which would delete the very blocks that are now kept as files. So this was left out, and the case is expected to fail.

Serving blocks below the floor was not attempted.

## Test

`check/cases/migration_of_an_unstarted_restore_calls_old_blocks_lost.py`, and `a_gap_that_no_replica_can_fill_lies_below_the_floor` in `crates/cli/src/migrate/decide.rs`.

## Cost

A survey reads the head of each segment's index.

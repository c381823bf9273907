# J12: A bad sector in a spared file stops an upgrade, and the error forbids the remedy

**Status:** fixed.

## How it showed

On a simulated disk, a new build started with a lower retention. It [spared](W11-rollback-past-a-snapshot.md) a segment that had a bad sector, and then exited with 74 at every start.
Running the old build did not help. The error said "Delete no file yourself", and offered to copy the directory or to delete history for good. Nothing is lost, and the old build still starts.

## Cause

The check of another build's results stops at a read error on purpose, since the error may pass. But no build mends a spared file. The remedy is to delete it, which only the table of files in the runbook said.

## Fix

The error names the remedy. The start still stops, so that a passing error excuses no wrong verdict.

## Test

`a_start_that_cannot_read_a_spared_file_says_that_it_may_be_deleted` in `crates/node/tests/workers/builds.rs`.

# Z4: `backup --accept-missing` left out blocks that a running replica held

**Status:** fixed.

## How it showed

With three different retentions and the longest down, a backup began above a payment that a running replica kept.

## Cause

Whichever replica answered skipped to the start of its own history.

## Fix

The backup asks every replica for the first block that it holds, and goes on from the lowest. That came with the fix for [L13](../storage/L13-one-lost-block.md).

## Test

`a_backup_that_accepts_missing_blocks_holds_those_that_a_running_replica_keeps`.

## Cost

It waits one more deadline for replicas that are down.

# A finished growth is called unsafe after restarts

**Status:** fixed. Since 0.4.0 a growth is [announced first](../../decisions/announced-growth.md) and needs no proof, so `handovers-stored` is gone. An earlier growth is doubted while a voter that it released is down and not dropped.

## How it showed

An independent test of the fixes erased a released voter when the status allowed it, and restarted the others in turn.

## Cause

Replicas remember only in memory that it had stored the growth.

## Fix

Each replica keeps the proofs in the file `handovers-stored`, by the hash of the closing header, so that none outlives a recovery which voids that header. One that lacks a proof takes it from its peers' reports.

## Test

`check/cases/finished_growth_is_degraded_after_restarts.py`.

## Cost

One small file. A cluster that grew under 0.2.0, and has erased a released voter without dropping it, has no such proof and is degraded until the drop.

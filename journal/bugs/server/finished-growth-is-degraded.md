# A finished growth is called unsafe after restarts

**Status:** open.

## How it showed

An independent test of the fixes erased a released voter when the status allowed it, and restarted the others in turn.

## Cause

Replicas remember only in memory that it had stored the growth.

## Fix

None has been tried. Dropping that replica makes the cluster healthy.

## Test

`check/cases/finished_growth_is_degraded_after_restarts.py` is expected to fail.

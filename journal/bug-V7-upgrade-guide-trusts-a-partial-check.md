# V7: The upgrade guide spared the other replicas after a check that had only hashed

## How it showed

[A review](review-of-store-fixes.md) of the fix for [W11](bug-W11-rollback-past-a-snapshot.md) found this by reading. The guide let the other replicas skip the check of a new build once one had passed it, even if that one had executed no block again.

## Cause

A replica that was rebuilt under a retention, or that has a gap, can only hash the blocks. Only a warning in its log tells that from a whole check.

## Fix

[The guide](../docs/operating.md#upgrading) now spares the others only if that replica's log does not say `only hashed`.

## Test

None, since only the guide changed.

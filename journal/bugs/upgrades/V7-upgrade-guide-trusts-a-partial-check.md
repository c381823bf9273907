# V7: The upgrade guide spared the other replicas after a check that had only hashed

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-store-fixes.md) of the fix for [W11](W11-rollback-past-a-snapshot.md) found this by reading. The guide let the other replicas skip the check of a new build once one had passed it, even if that one had executed no block again.

## Cause

A replica that was rebuilt under a retention, or that has a gap, can only hash the blocks. Only a warning in its log tells that from a whole check.

## Fix

[The guide](../../../docs/versions.md#upgrading) now spares the others only if that replica's log does not say `only hashed`.

## Test

`the_log_says_whether_a_new_build_has_only_hashed_some_blocks` in `crates/cli/tests/operating/bad_release.rs`. It checks that the guide names those words, and that the log has them after a partial check and not after a whole one.

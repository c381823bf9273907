# `restore` misses a revocation that only the old disks' logs hold

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`old_disks::later_revocations` reads only the history, which a power cut shortens back to the last snapshot. It is the mistake that the same merge fixed in `require_no_more_on`. Nothing warns.

## Fix

None has been tried. This is the proposal. Also take each RevokeKey in the logs above the end, if its sender may revoke that key, or at least name them.

## Test

`check/cases/restore_overlooks_a_revocation_in_the_old_disks_logs.py`, which is expected to fail.

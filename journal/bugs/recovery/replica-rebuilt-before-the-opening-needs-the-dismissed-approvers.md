# A replica that is rebuilt before the opening needs the dismissed approvers

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A recovery lost the end of approvals. One replica was then rebuilt from the operator's copy of its directory, and refused `open`.

## Cause

Only the replica itself wrote `closed-without-approvers`, so the copy lacked it.

## Fix

`recover` marks the copies with the same function as a replica marks its own directory.

## Test

`check/cases/replica_rebuilt_before_the_opening_needs_the_dismissed_approvers.py`.

## Cost

None.

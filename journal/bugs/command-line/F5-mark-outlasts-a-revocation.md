# F5: A key's mark outlasts its revocation

**Status:** fixed.

## How it showed

`kestrel member add` was killed after its key had settled, and was not repeated. The key was revoked, and a recovery lost all of that. The revocation could not be made again, since the member was unknown.
The admission was sent again under its old number, and the revoked key was in force.

## Cause

The fix for [F2](F2-stale-pending-mark.md) trusts a `.pending` mark that holds the command's number. Only a repeat of that command removes the mark.

## Fix

At first a revocation removed the mark, which failed if it came from another machine. Now [no mark counts after a recovery](C11-mark-outlasts-a-revocation-elsewhere.md).

## Test

`check/cases/mark_outlasts_a_revocation.py`.

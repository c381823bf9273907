# No program of 0.2.0 could close a day ahead of UTC

**Status:** fixed.

## How it showed

An independent test of the fixes repeated a confirmed close with the command of 0.2.0 at an upgraded replica. It was called invalid.

## Cause

The gateway demanded the new `ahead_of_utc` under any rules.

## Fix

It does so only once rules 3 are active. Until then a program can still close tomorrow by a slip.

## Test

`check/cases/previous_release_cannot_close_ahead_of_utc.py`.

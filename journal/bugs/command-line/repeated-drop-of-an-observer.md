# The repeat of a command that dropped an observer fails

**Status:** fixed.

## How it showed

An independent test of the operator's tools repeated a `roster change` that had dropped an observer. It exited with 1.

## Cause

The command knows an observer only by the profile, which the first run has updated.

## Fix

`roster change --drop` and `observer remove` note the id in `dropped-ids` beside the profile, before they update that. An id that was never known is still refused.

## Test

`check/cases/repeated_drop_of_an_observer_fails.py`.

## Cost

One more file beside the profile.

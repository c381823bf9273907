# The repeat of a command that dropped an observer fails

**Status:** open.

## How it showed

An independent test of the operator's tools repeated a `roster change` that had dropped an observer. It exited with 1.

## Cause

The command knows an observer only by the profile, which the first run has updated.

## Fix

None has been tried. `dropped-replicas` could hold ids beside its keys.

## Test

`check/cases/repeated_drop_of_an_observer_fails.py` is expected to fail.

# A repeated `observer add` shut the running observer out

**Status:** fixed.

## How it showed

An independent test of the core noted it by reading, and a later test repeated the command after moving the directory away.

## Cause

The command made a new key whenever the directory had none.

## Fix

Without `--replica-key`, an observer that the roster lists at that address keeps its key.

## Test

[`repeated_observer_add_shuts_the_running_observer_out.py`](../../../check/cases/repeated_observer_add_shuts_the_running_observer_out.py) fails on 0.2.0, and holds now.

## Cost

An observer whose key is lost must be removed and added, or be given `--replica-key`.

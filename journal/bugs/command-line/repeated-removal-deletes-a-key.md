# A repeated removal deleted the next observer's key

**Status:** fixed.

## How it showed

An independent test of the fixes to the voters and the archive repeated `observer remove` after that id had been proposed for another.

## Cause

The command deleted the key of any id that it had ever dropped.

## Fix

It does so only at its first run, or while the roster or the profile lists that id.

## Test

`check/cases/repeated_removal_deletes_the_next_observers_key.py`.

## Cost

None.

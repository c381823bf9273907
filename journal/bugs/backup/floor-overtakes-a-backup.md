# A backup that the floor overtook could not be restored

**Status:** fixed.

## How it showed

An independent test of the operator's tools raised the floor while a backup copied its first pages. The backup called itself whole, and `restore` refused it for lacking retained history.
The independent check's storm had met this before, and passed `--shorten-history` to get round it.

## Cause

The copy began again at the new floor, but still ended below the block that had raised it.

## Fix

The copy then takes a new last header too. The storm no longer passes that option. A backup that 0.4.0 took in this way still needs it.

## Test

`backup_that_the_floor_overtakes_is_refused_by_restore.py`.

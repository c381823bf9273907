# A replica that was empty at the migration refused a good cursor

**Status:** fixed.

## How it showed

An independent test of the migration found that only that replica refused a cursor from before a recovery.

## Cause

The plan had only the certificates in the planner's log.

## Fix

The plan takes those of the planner's history too.

## Test

`check/cases/migrated_empty_disk_refuses_a_cursor_that_the_others_take.py`.

## Cost

Planning reads the segments above the snapshot. A replica that 0.2.0 has converted is not corrected.

# A migrated ledger that was restored onto its old machines refused every saved cursor

**Status:** fixed.

## How it showed

An independent test of the operator's tools copied a restored replica over its old directory, as the guide says. It called every cursor from before the restore invalid.

## Cause

The migration's record of the first header stayed there, and was taken for the new cluster's.

## Fix

That record is ignored if it names another cluster than the genesis does.

## Test

`check/cases/old_first_header_refuses_sound_cursors_after_a_restore.py`.

## Cost

None.

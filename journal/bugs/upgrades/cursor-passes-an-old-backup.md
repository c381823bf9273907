# A cursor from a lost block passed after a backup of 0.1.0 was restored

**Status:** fixed.

## How it showed

An independent test of the migration found that a cursor from just above the backup's end was accepted.

## Cause

The restore adds a migration block at that height, and that was taken for the last block of the backup.

## Fix

That block is known by having its parent's term, and a cursor that has read its height is refused.

## Test

`check/cases/cursor_of_a_lost_block_passes_after_an_old_backup_is_restored.py`.

## Cost

If the floor is exactly at that block, its parent is gone, and the cursor is still accepted.

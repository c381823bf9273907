# One flipped bit made the migration delete a segment

**Status:** fixed.

## How it showed

An independent test of the migration damaged the first block of the only whole history. The floor became 450, and the first start deleted 449 blocks.

## Cause

The survey had its own reader of segments, which stopped at the first bad frame. The guard in `apply` used the same reader.

## Fix

That reader is deleted. The survey uses the store's indexes and its search for sound frames. `apply` sets aside whatever lies below the floor.

## Test

`check/cases/migration_deletes_a_last_segment_whose_first_block_is_damaged.py`.

## Cost

Surveys that 0.2.0 wrote must be made again.

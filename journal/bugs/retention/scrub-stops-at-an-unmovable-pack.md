# A scrub stopped at a pack that it could not move

**Status:** fixed.

## How it showed

An independent test of the archive's fixes damaged a pack in a bucket that forbids deletes. A scrub copied nothing above that pack. No release had this bug.

## Cause

The failure to set the pack aside ended the pass.

## Fix

The scrub names the failure and the lost blocks, and goes on.

## Test

`check/cases/scrub_stops_at_a_pack_that_it_may_not_move.py`.

## Cost

None.

# The kept half of a pack that a recovery had cut was miscounted

**Status:** fixed.

## How it showed

An independent test of the operator's tools ended a recovery within an archived pack. `archive fill` said that the archive lacked the kept blocks. `floor raise --kept-in` deleted them before the archiver had fetched them again, which stopped it for good.

## Cause

A pack counts in a timeline only if its last block does. `fill` read only the new timeline, and `--kept-in` only the old one.

## Fix

`fill` also looks in each ancestor timeline, up to its branch point, for a block that the one above it can prove. `--kept-in` refuses an archive whose end was given up.

## Test

`check/cases/fill_passes_over_kept_blocks_of_a_pack_that_a_recovery_cut.py` and `check/cases/floor_kept_in_the_archive_stops_its_archiver_after_a_recovery.py`.

## Cost

None.

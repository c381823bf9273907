# A damaged pack stopped the archiver for good

**Status:** fixed.

## How it showed

An independent test of the operator's tools flipped one bit in the only copy of a pack above the newest snapshot. Each start of the archiver then failed, with no alarm, although the replicas still kept those blocks.

## Cause

Only the scrub fetched blocks again, and the scrub begins after the start has executed the packs since the snapshot.

## Fix

The start replaces a lost pack in the same way as the scrub, or raises the same alarm.

## Test

`check/cases/damaged_pack_stops_the_archiver_for_good.py`, and `a_restarted_archiver_goes_on_above_lost_blocks` in `crates/cli/tests/archive/scrub.rs`.

## Cost

None.

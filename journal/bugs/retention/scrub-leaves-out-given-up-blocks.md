# A scrub left out blocks that a recovery gave up

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered from a deposed leader's log, and moved the archive. The only record of some acknowledged payments stayed behind.

## Cause

An earlier timeline was scrubbed only from the height of the branch point, which lay above the place where the timelines parted. Its snapshots were not scrubbed at all.

## Fix

A scrub visits every pack and snapshot that is listed, whatever its timeline. The search for holes is a separate step.

## Test

`check/cases/scrub_leaves_out_blocks_that_a_recovery_gave_up.py`.

## Cost

The spare packs of a second archiver are read and copied too. A given-up pack that is deleted from every copy still leaves no trace.

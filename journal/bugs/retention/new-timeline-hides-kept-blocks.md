# The record of a recovery hid archived payments that it had kept

**Status:** fixed.

## How it showed

An independent test of the operator's tools killed the archiver just after it had recorded a new timeline. A restore then lacked a payment that was still in the bucket.

## Cause

A pack counts in a timeline only if its last block does, and the archiver stored the kept blocks again only at its next flush.

## Fix

Before it records the timeline, the archiver copies those blocks into a pack of their own.

## Test

`check/cases/archive_hides_kept_blocks_of_a_pack_that_a_recovery_cut.py`.

## Cost

Kept blocks above that pack's last kept certificate, or in a pack that cannot be read, still wait for the next flush.

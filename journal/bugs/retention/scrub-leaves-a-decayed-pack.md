# A decayed pack that a scrub had found raised no alarm

**Status:** fixed.

## How it showed

An independent test of the operator's tools damaged a pack below the floor. `archive scrub` named it, but the next `archive --once` raised the floor and succeeded.

## Cause

The command left the pack in place, and `--once` compares only names.

## Fix

The command sets the pack aside, so the archiver sees the hole, and fills it or raises the alarm. A pack at the archive's very end stays, since nothing else would show that it existed. The archiver reads that one at its start.

## Test

`check/cases/decayed_pack_that_a_scrub_found_raises_no_alarm.py`.

## Cost

If the hole lies above the newest snapshot, readers refuse the archive until the archiver has run.

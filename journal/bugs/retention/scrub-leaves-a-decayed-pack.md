# A decayed pack that a scrub had found raised no alarm

**Status:** fixed.

## How it showed

An independent test of the operator's tools damaged a pack below the floor. `archive scrub` named it, but the next `archive --once` raised the floor and succeeded.

## Cause

The command left the pack in place, and `--once` compares only names.

## Fix

The command sets the pack aside, so the archiver sees the hole, and fills it or raises the alarm. It does so only if a later pack shows the hole, or other packs hold the blocks.

## The attempt that failed

The last pack was set aside too, if a snapshot at its end showed the hole. That [hid the loss](scrub-hides-a-lost-last-pack.md) once the snapshot was lost as well.
So the last packs stay, and each start of the archiver reads those whose loss no later pack's name would show. That is at most five packs.

## Test

`check/cases/decayed_pack_that_a_scrub_found_raises_no_alarm.py` damages the last pack.

## Cost

If the hole lies above the newest snapshot, readers refuse the archive until the archiver has run.

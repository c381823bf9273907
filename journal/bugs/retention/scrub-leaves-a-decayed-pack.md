# A decayed pack that a scrub had found raised no alarm

**Status:** open for the archive's last pack. That part of the fix was undone.

## How it showed

An independent test of the operator's tools damaged a pack below the floor. `archive scrub` named it, but the next `archive --once` raised the floor and succeeded.

## Cause

The command left the pack in place, and `--once` compares only names.

## Fix

The command sets the pack aside, so the archiver sees the hole, and fills it or raises the alarm. It does so only if a later pack shows the hole, or other packs hold the blocks.

## The attempt that failed

The last pack was set aside too, if a snapshot at its end showed the hole. That [hid the loss](scrub-hides-a-lost-last-pack.md) once the snapshot was lost as well.
So the last pack stays. Every scrub names it and exits with 1, but `archive --once` does not notice it.

## Test

`check/cases/decayed_pack_that_a_scrub_found_raises_no_alarm.py` damages the last pack, and is expected to fail.

## Cost

If the hole lies above the newest snapshot, readers refuse the archive until the archiver has run.

# A scrub hid the loss of the last pack

**Status:** fixed.

## How it showed

An independent test of the archive's fixes damaged the last pack and the snapshot at its end. After a scrub, and once the snapshot's loss was accepted, `restore` succeeded with two of three archived payments. No release had this bug.

## Cause

The scrub set the pack aside because the snapshot would show the hole. The same pass then gave that snapshot up.

## Fix

A snapshot no longer counts for this. The last pack stays, so readers refuse the archive.

## Test

`check/cases/scrub_hides_the_loss_of_the_last_pack.py`.

## Cost

A decayed last pack [raises no alarm](scrub-leaves-a-decayed-pack.md) under `archive --once`, as in 0.2.0.

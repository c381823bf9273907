# A restore failed at an accepted loss below the floor

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed a pack that the floor had passed since the last snapshot, and accepted the alarm. `restore` called the archive unsound.

## Cause

By default the history began at the floor in the newest snapshot, which may be a day old.

## Fix

It begins above any hole that the operator has accepted.

## Test

`check/cases/restore_fails_at_an_accepted_loss_below_the_floor.py`.

## Cost

After an accepted alarm, a restore lists all the packs.

# A backup that a recovery gave up is refused once the voters have changed

**Status:** open.

## How it showed

An independent test of the operator's tools recovered past a backup, and replaced a voter. With the newest profile, `audit` and `restore` called the backup uncertified.

## Cause

The profile's handover ends the backup's epoch at a lower height, in another timeline.

## Fix

None has been tried. The backup could be checked with only the handovers of its own timeline, provided that retired voters' keys gain no power by that. A profile from before the change reads it.

## Test

`check/cases/backup_from_before_a_recovery_fails_once_the_voters_change.py`, an expected failure.

## Cost

None.

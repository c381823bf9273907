# A backup that a recovery gave up is refused once the voters have changed

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered past a backup, and replaced a voter. With the newest profile, `audit` and `restore` called the backup uncertified.

## Cause

The profile's handover ends the backup's epoch at a lower height, in another timeline.

## Fix

A backup, an archive or a disk whose end the profile's timeline has given up is checked without the handovers of later timelines. Earlier handovers still bind it, and receipts are checked as before.

## Test

`check/cases/backup_from_before_a_recovery_fails_once_the_voters_change.py`, and `only_a_later_timelines_handover_is_left_out_for_a_history_that_was_given_up`.

## Cost

The retired keys of the epoch in which a recovery took place can certify a backup of the ended timeline. It is always reported as given up. Nothing records where that timeline ended, so no check can tell it from a true one.

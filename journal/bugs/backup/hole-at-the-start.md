# A hole at a backup's start was taken for retention

**Status:** fixed.

## How it showed

An independent test of the operator's tools backed up a disk that lacked its oldest segment. No command listed the hole, and an id in it was paid again after the restore.

## Cause

The backup began at the first block that it was sent, and the restore raised the floor to there.

## Fix

The backup begins at the cluster's floor, and lists what it lacks from there on as a hole.

The restored cluster answers `history_missing` there until the operator raises the floor.

## Test

[`hole_at_a_backups_start_is_taken_for_retention`](../../../check/cases/hole_at_a_backups_start_is_taken_for_retention.py).

# An archive without a snapshot was called healthy

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed the head of the only snapshot while the archiver ran. There was no alarm, and `status` said healthy.

## Cause

The scrub visits only listed snapshots. The floor's review used to report the loss, until [a fix](floor-rises-over-an-unreadable-archive.md) made it take a missing sealed snapshot for a reason to wait in silence.

## Fix

Each scrub looks for the newest snapshot that the archiver has reported. If that is gone, it raises the alarm, and another is taken and sealed at once. The floor's review reports an archive with no sealed snapshot, with or without a retention.

## Test

`check/cases/archive_without_a_snapshot_is_called_healthy.py`.

## Cost

The loss is noticed at the next comparison of the listings, within ten minutes by default. An older snapshot that vanishes still raises no alarm.

# Room that was made during a snapshot stopped every replica

**Status:** fixed.

## How it showed

An independent test of the operator's tools grew three nearly full disks while a floor's snapshot was being written. Each replica exited with 74, with 400 MiB free. Release 0.4.0 does the same.

## Cause

A snapshot that begins on a disk that is short of room gets a limit, and passing it counts as a full disk. That error gave the snapshot up only while the disk was still short, and the limit stayed when it no longer was.

## Fix

The limit is set anew whenever the room changes. So it is lifted when the disk has room again, and it also holds for a snapshot during which the disk becomes short.

## Test

`room_that_is_made_during_a_snapshot_stops_the_replica.py` and `a_snapshot_that_began_on_a_full_disk_is_finished_once_there_is_room`.

# A second scrub passed an archive that had no snapshot

**Status:** fixed.

## How it showed

An independent test of the known bugs and leads damaged the only snapshot. The first scrub failed, the second succeeded, and nothing could be restored.

## Cause

The command set the snapshot aside, and wrote no alarm.

## Fix

The alarm is written before anything is set aside. The command fails while an alarm of a loss stands, and unless a reader can open the archive.

## Test

`check/cases/second_scrub_passes_an_archive_without_a_snapshot.py`, and [a changed test](../../reviews/changed-tests/scrub-raises-an-alarm.md).

## Cost

A loss that the command finds now freezes the floor, as one that the archiver finds always did.

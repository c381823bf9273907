# The floor rose over an archive that had lost a handover

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed that record while the archiver ran. The floor rose, and the first profile could no longer restore the archive.

## Cause

The archiver counted the archived handovers once in a session.

## Fix

It writes the record again, as it does [a lost timeline](archive-loses-its-timeline.md).

## Test

`check/cases/floor_rises_over_an_archive_that_lost_its_handover.py`.

## Cost

None beyond that fix's.

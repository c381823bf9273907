# A damaged record of an old alarm made the archive unreadable

**Status:** fixed.

## How it showed

An independent test of the operator's tools damaged the only copy of a resolution. The archiver, every reader, `scrub` and `resolve` all failed on it.

## Cause

Listing the alarms had to read every such record.

## Fix

A damaged resolution counts for nothing, so its alarm stands again. A damaged alarm stands as a loss until it is resolved. A scrub sets both aside, and writes the records of the start and of the cluster again from their names.

## Test

`check/cases/damaged_record_of_an_old_alarm_makes_the_archive_unreadable.py`.

## Cost

The operator must resolve that alarm again.

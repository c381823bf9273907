# A damaged handover made the whole archive unreadable

**Status:** fixed.

## How it showed

An independent test of the operator's tools flipped one bit in the only copy of that record. Every reader refused the archive, and the archiver failed at each start.

## Cause

Each listed handover had to be read, even if the profile held it. The archiver read them before it wrote any, and a scrub ended at the first lost record.

## Fix

Readers pass over a lost handover, and fail only if the profile lacks it too. It is written again like [a lost timeline](archive-loses-its-timeline.md). A scrub names any other lost record, and goes on.

## Test

`check/cases/damaged_handover_makes_the_archive_unreadable.py`.

## Cost

The archiver reads these few records once more in each flush interval.

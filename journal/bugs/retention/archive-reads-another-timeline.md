# `--timeline` read another timeline than was named

**Status:** fixed.

## How it showed

An independent test of the known bugs and leads recovered twice while no archiver ran. `--timeline 2` then gave the statement of timeline 3.

## Cause

The number counted the timelines that the archiver had followed.

## Fix

A timeline's number is the count of its branch points, or one more than that of the timeline before if that is greater. A number that the archive lacks is refused, with a list of those that it has.

## Test

`check/cases/archive_reads_another_timeline_than_was_named.py`.

## Cost

A recovery that the archiver never saw, and of which no block was kept, is still not counted.

# The restore of a disk dropped all history below a gap

**Status:** fixed.

## How it showed

An independent test of the operator's tools restored a disk that had lost one file of history. That took `--shorten-history`, which gave up every older block.

## Cause

A disk was read only from its last gap on.

## Fix

Gaps below its snapshot become holes, which are checked as a backup's are.

## Test

`check/cases/restore_of_a_disk_drops_all_history_below_a_gap.py`.

## Cost

Blocks between the last certificate below a gap and that gap are unproven, and are left out.

# The time table fails on a straggler

**Status:** fixed.

## How it showed

In a run on separate machines, `check/time-table report` ended with a `KeyError` when a replica had cast no vote while it was watched.

## Cause

A replica's number and the offset of its clock come from its votes. The report also kept only the blocks for which every replica had voted, which hid how late a straggler was.

## Fix

Such a replica counts in the table of stages with its clock taken as true, and a step that has not ended counts as infinite.

## Test

[`test_time_table.py`](../../../check/tests/test_time_table.py).

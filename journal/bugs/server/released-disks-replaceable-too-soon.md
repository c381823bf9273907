# Released disks were called replaceable before any new voter had begun

**Status:** fixed.

## How it showed

An independent test of the core replaced all the voters by newcomers whose disks hung. For half a second every released replica passed `/replaceable`, although a payment was synced on those disks alone.

## Cause

The newcomers' last reports as observers were taken for voters' reports. An observer serves blocks that it has not synced.

## Fix

A report names the closing block's height, and counts only if it is final above the highest such block that any replica names.

## Test

[`released_disks_are_replaceable_before_the_new_voters_begin.py`](../../../check/cases/released_disks_are_replaceable_before_the_new_voters_begin.py) fails on 0.2.0, and holds now.

## Cost

Reports have one more optional field.

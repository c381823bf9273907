# An undated first block made the disk seem to last far longer

**Status:** fixed.

## How it showed

In a trial of [a long run](../../measurements/half-an-hour-with-an-archiver.md), a replica that was 36 s old reported a growth of 0.26 GB a day and 499 days of disk. It was writing 4 MB a second, and should have reported nothing for an hour.

## Cause

A new ledger's blocks are dated zero until its clocks agree. Between distant sites the first block can come before that, and on one machine without delays it did not in five tries.
The history then seemed to span a whole day from the start. So on its first day the growth was up to 24 times too low after an hour, and `KestrelFewDaysOfDisk` could come too late.

## Fix

The span begins with the first segment whose first block is dated. Such a ledger has no figure until an hour after its second segment begins.

## Test

`undated_first_blocks_do_not_lengthen_the_time_over_which_growth_is_measured`.

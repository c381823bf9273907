# An old payment is called too old while its observer cannot read the archive

**Status:** open.

## How it showed

An independent test of the operator's tools found it. With `--prefer-observers`, a payment, a receipt or a return ends with the final *too old* if the bucket answers 503, or the observer is restarting or indexing.
If the first of two copies hangs, each old receipt takes 60 s, and the commands end likewise.

## Cause

`Client::call_in` goes on to a voter once the observers have given no answer, and takes that voter's `too_old` as final. Python's `Driver` does the same.
A copy that hangs makes an observer miss its 8 s, since `Copies::get_part` tries the copies in their order for every block, with a timeout of 30 s.

## Fix

None yet. After an observer's retryable error or silence, a client should ask again until its deadline.
A read should ask the next copy after a few hundred milliseconds, and begin with the one that answered last.

## Test

[`old_read_is_too_old_while_the_archive_cannot_be_read`](../../../check/cases/old_read_is_too_old_while_the_archive_cannot_be_read.py) and [`hung_copy_stops_old_reads_from_the_sound_one`](../../../check/cases/hung_copy_stops_old_reads_from_the_sound_one.py) are expected to fail.

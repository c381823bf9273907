# An old payment is called too old while its observer cannot read the archive

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it. With `--prefer-observers`, a payment, a receipt or a return ends with the final *too old* if the bucket answers 503, or the observer is restarting or indexing.
If the first of two copies hangs, each old receipt takes 60 s, and the commands end likewise.

## Cause

`Client::call_in` goes on to a voter once the observers have given no answer, and takes that voter's `too_old` as final. Python's `Driver` does the same.
A copy that hangs makes an observer miss its 8 s, since `Copies::get_part` tries the copies in their order for every block, with a timeout of 30 s.

## Fix

An observer that has the archive says so in its gRPC metadata. For statements, receipts, searches and closed days, both clients take *too old* or a truncated answer only from such an observer, or once every listed observer has given it. Otherwise they ask until the deadline. [The decision](../../decisions/repairing-the-outline.md#who-may-say-too-old) has the options.

A read of a block asks the next copy after 300 ms, and begins with the one that answered last. The indexer probes every copy before a pass, and leaves out one that hangs.

Two more ways to a false *too old* were found by reading, and closed. A receipt was too old at an observer if the floor passed its block during the read. And one page of a search could fetch 100 blocks, which outlasts the client's 8 s at 80 ms each. It now holds at most 16 places from the archive.

**Cost:** while no observer with the archive answers and any listed one is silent, a statement with no start and a search that finds nothing are *not yet known*. Release 0.4.0 answered them from a voter.

## Test

[`old_read_is_too_old_while_the_archive_cannot_be_read`](../../../check/cases/old_read_is_too_old_while_the_archive_cannot_be_read.py), [`hung_copy_stops_old_reads_from_the_sound_one`](../../../check/cases/hung_copy_stops_old_reads_from_the_sound_one.py), [`too_old_is_final_only_from_the_archive`](../../../check/cases/too_old_is_final_only_from_the_archive.py) and [`observer_starts_beside_a_hung_copy`](../../../check/cases/observer_starts_beside_a_hung_copy.py) hold. The race of the receipt and the bound on a page have no test.

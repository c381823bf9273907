# A restart after many expiries needed twice the memory

**Status:** fixed. A catch-up through such blocks can still need more than a running replica.

## How it showed

An independent stress test let four million offers expire, and restarted the replica. It had run in 1,143 MiB, and needed 2,162 MiB to start.

## Cause

The replay bounded a run of blocks by their bytes and requests. An expiry has neither, so one run held the events and undo records of all of them. The salvage of a history did the same.

## Fix

Both also end a run at the first certificate after its blocks could have expired 65,536 of the open holds and offers.

## Cost

With more than that many open, a replay computes a digest every 4 to 16 blocks. Other ledgers replay as before.

## Test

`restart_after_many_expiries_doubles_memory.py`.

An observer that was paused while those offers expired went from 997 to 1,697 MiB as it caught up, beside a voter of 1,168 MiB. A catch-up bounds a run only by its bytes, which is the likely cause.
`a_catch_up_executes_few_blocks_at_once_that_may_be_full_of_expiries` shows that bound, and is expected to fail.

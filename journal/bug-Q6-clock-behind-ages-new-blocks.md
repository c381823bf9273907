# Q6: One clock that is behind makes retention delete payments that are seconds old

## How it showed

Three real replicas with `retention_days = 1` had ordered no block for three days. All were restarted. Two came back, one of them with a clock that was behind, and settled payments.
Then the third came back, and the clock was set right. Two seconds after a payment was made, every replica said that its receipt was too old. With right clocks, all kept it.

The balances stay right. Outcomes, receipts and statements are lost, before any backup could take them. Seven replicas need four to be up, and one of those clocks behind.

## Cause

After a restart of all, and until a majority of right clocks is in touch, the ledger's time goes on from the last block. So new blocks are stamped early, by as long as no block was ordered, or by the clock's error if that is less.
The [retention clock](bug-L4-wrong-clocks.md) has followed the wall clock meanwhile, and is read from its file. Only the newest block's time holds retention back, and that jumps once the clocks agree.
Each segment that ends in such a block then goes that much too early. The cluster may have been idle, or may have lacked a majority.

## Fix

None yet. One that was tried sets the retention clock back to the newest block's time at its first step after a start, and saves it at once. The case then holds, and so do the tests of the history and of the workers.

By reading, that is only a partial fix. The clock makes up the difference at twice the true rate, so those blocks can still go after half of the retention, less half of the time for which the fault lasted before they were made.
A replica that was cut off, and not restarted, still deletes its own copies at once. To take no block early, retention would have to go by an upper bound on when the block was made, such as its `holds_from`.

## Test

`clock_that_is_behind_erases_new_history.py` in `check/cases` is expected to fail. It lets the days pass by moving each replica's monotonic clock.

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

Both rules can only make retention take a block later than it did.

- **A block's age now counts from its `holds_from`**, which is no earlier than the true time while a minority of the clocks is wrong. It is part of the block, so a replica that was cut off, restarted or rebuilt
  comes to the same answer. Retention reads it from the first and last block of a segment, once their stamps are past retention. The same rule decides when a gap is given up, and what a replica offers its peers.
  A later block's `holds_from` counts for all blocks below it. So neither a block that cannot be read nor one clock that was far ahead stops retention.
- **The retention clock goes back if it is ahead of both the wall clock and the newest block.** That is for a majority of clocks that is behind, when `holds_from` is early too. Those replicas then keep a block for at least half of
  the retention, as they do under clocks that are ahead. One whose own clock is right may still delete its copies early in that case.

Setting the clock back at each start was tried first. It gave only half of the retention, and nothing to a replica that had not restarted.

## Test

`clock_that_is_behind_erases_new_history.py` in `check/cases`, which lets the days pass by moving each replica's monotonic clock, and all of `crates/node/tests/workers/early_stamps.rs`.

## Cost

No format or message has changed. Blocks are kept about 0.4 s longer, and retention reads two blocks of each segment.

While a bare majority that has restarted has a clock that is far ahead, `holds_from` is far ahead too, and nothing tells that from this bug. The blocks of that time then stay until `retention_days` after the doubt has ended,
or after the time that the wrong clock showed if that is sooner. A replica whose wall clock steps back while no block is ordered keeps more than its setting, for as long again as the cluster had been idle at most. `retention_mib` is not affected.

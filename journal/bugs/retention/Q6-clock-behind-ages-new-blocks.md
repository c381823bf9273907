# Q6: One clock that is behind makes retention delete payments that are seconds old

**Status:** fixed.

[One floor as ledger state](../../decisions/one-floor.md) replaced the mechanism below, which closed what this page calls open.

## How it showed

Three real replicas with `retention_days = 1` had ordered no block for three days. All were restarted. Two came back, one of them with a clock that was behind, and settled payments.
Then the third came back, and the clock was set right. Two seconds after a payment was made, every replica said that its receipt was too old. With right clocks, all kept it.

The balances stay right. Outcomes, receipts and statements are lost, before any backup could take them. Seven replicas need four to be up, and one of those clocks behind.

## Cause

After a restart of all, and until a majority of right clocks is in touch, the ledger's time goes on from the last block. So new blocks are stamped early, by as long as no block was ordered, or by the clock's error if that is less.
The [retention clock](L4-wrong-clocks.md) has followed the wall clock meanwhile, and is read from its file. Only the newest block's time holds retention back, and that jumps once the clocks agree.
Each segment that ends in such a block then goes that much too early. The cluster may have been idle, or may have lacked a majority.

## Fix

These rules can only make retention take a block later than it did.

- **A block's age now counts from its `holds_from`**, which is no earlier than the true time while a minority of the clocks is wrong. It is part of the block, so a replica that was cut off, restarted or rebuilt
  comes to the same answer. Retention reads it from the first and last block of a segment, once their stamps are past retention. The same rule decides when a gap is given up, and what a replica offers its peers.
  A later block's `holds_from` counts for all blocks below it. So neither a block that cannot be read nor one clock that was far ahead stops retention.
- **The retention clock goes back if it is ahead of both the wall clock and the newest block.** That is for a majority of clocks that is behind, when `holds_from` is early too. Those replicas then keep a block for at least half of
  the retention, as they do under clocks that are ahead.
- **A replica counts ages no further than the time that most replicas agree on.** One whose own clock was right used to delete those blocks within a second of the correction. It now keeps them as long as the others do
  (`a_replica_whose_clock_is_right_keeps_blocks_as_long_as_a_majority_that_is_behind`). With a minority of wrong clocks, that limit is never before the true time.
- **The retention clock [makes up no step](L4-wrong-clocks.md#retention-under-clocks-that-are-ahead) of most clocks.** So a replica that keeps running through the correction keeps those blocks for the whole retention, and not for 11 of 20 s
  (`clocks_that_were_behind_take_no_block_early_from_a_replica_that_keeps_running`).

Setting the clock back at each start was tried first. It gave only half of the retention, and nothing to a replica that had not restarted.

## Test

`clock_that_is_behind_erases_new_history.py` in `check/cases`, which lets the days pass by moving each replica's monotonic clock, and all of `crates/node/tests/workers/early_stamps.rs`.

## Cost

No format or message has changed. Blocks are kept about 0.4 s longer, and retention reads two blocks of each segment.

While a bare majority that has restarted has a clock that is far ahead, `holds_from` is far ahead too, and nothing tells that from this bug. The blocks of that time then stay until `retention_days` after the doubt has ended,
or after the time that the wrong clock showed if that is sooner. A replica whose wall clock steps back while no block is ordered keeps more than its setting, for as long again as the cluster had been idle at most. `retention_mib` is not affected.

## Still open

Both cases need a majority of clocks that is behind, and their tests are expected to fail.

- **A replica restarts at or after the correction.** It takes its lag for a downtime, and makes it up. A block went after 12 of its 20 s. A clock that makes up no downtime
  [was tried, and undone](L4-wrong-clocks.md#retention-under-clocks-that-are-ahead). The test is `clocks_that_were_behind_take_no_block_early_from_a_replica_that_restarts`.
- **A replica with a right clock is cut off until the correction.** It deleted its copy of a block that was one second old. The others keep theirs. It holds the same blocks and reads the same clocks as if the blocks
  had been made when they were stamped, and then it must delete them. We tried a retention clock that never passes the newest block's time. That did not save the block, since the clock moves on when the blocks arrive.
  It also makes retention lag after every idle period, and ten existing tests failed, among them `a_replica_that_never_restarted_keeps_each_block_for_the_retention_and_no_longer`. It was undone.
  The test is `a_replica_that_was_cut_off_keeps_the_blocks_of_a_majority_that_was_behind`.

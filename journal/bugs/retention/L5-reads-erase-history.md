# L5: linearizable reads wrote history past every limit

**Status:** fixed.

## How it showed

A suspended member, which was allowed 1,000 bytes of history a day, read its balance in a loop. That wrote 12 to 28 GB of empty blocks a day,
and under a retention by size it pushed out the other members' payments.

## Cause

Each read without a token sent a barrier, each barrier made a block, and no limit counted those.

## Fix

A barrier is charged to its member's `history_bytes_per_day`, and paced to 10 a second for each member at each gateway. A suspended member
gets none. [The limits](../../../docs/limits.md#linearizable-reads) give the details.

A read that gets no barrier waits until the replica is *current* as of a moment after the read arrived: a majority's heartbeats, sent since
then, say where their logs end, and the replica is final that far. That is as linearizable as a barrier, and the simulator already holds it to that.

Holds expire only in blocks. So that such a read never shows a hold long after its end, a gateway sends one barrier on nobody's account
when the ledger has made no block for a second.

## Test

`a_suspended_members_reads_add_next_to_no_blocks_and_stay_linearizable` in `crates/cli/tests/api/limits.rs` counts the blocks, and reads at a
replica that is cut off. The tests at the end of `crates/admission/tests/rules.rs` hold the figures.

## Cost

A read beyond its member's allowance waits for a round of heartbeats, which are 30 ms apart, and may show a hold for a second longer.
Reads can still make about one empty block a second on an idle ledger. Heartbeats have a new field.

## Review

A review found two wrong answers that the first version of this fix had brought in.

- A replica whose machine was paused, with its monotonic clock stopped, served a stale read. A heartbeat's echo includes the time for which the peer
  held it, so those that had queued up seemed to come from after the read. A heartbeat now also names the one that it answers, and being current
  rests on that alone. `a_replica_is_current_only_as_of_a_heartbeat_that_its_peers_have_seen` in `crates/replica` shows it.
- A replica that had just caught up took old blocks for recent ones, and showed a hold long after its end. A block now counts as no newer than the last
  moment as of which the replica was current without it. `a_block_that_a_replica_gets_late_does_not_count_as_recent` shows it.

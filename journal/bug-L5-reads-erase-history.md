# L5: linearizable reads wrote history past every limit

## How it showed

A suspended member, which was allowed 1,000 bytes of history a day, read its balance in a loop. That wrote 12 to 28 GB of empty blocks a day,
and under a retention by size it pushed out the other members' payments.

## Cause

Each read without a token sent a barrier, each barrier made a block, and no limit counted those.

## Fix

A barrier is charged to its member's `history_bytes_per_day`, and paced to 10 a second for each member at each gateway. A suspended member
gets none. [The limits](../docs/limits.md#linearizable-reads) give the details.

A read that gets no barrier waits until the replica is *current* as of a moment after the read arrived: a majority's heartbeats, sent since
then, say where their logs end, and the replica is final that far. That is as linearizable as a barrier, and the simulator already holds it to that.

Holds expire only in blocks. So that such a read never shows a hold long after its end, a gateway sends one barrier on nobody's account
when the ledger has made no block for a second.

## Test

`a_suspended_members_reads_add_next_to_no_blocks_and_stay_linearizable` in `crates/cli/tests/api/limits.rs` counts the blocks, and reads at a
replica that is cut off. Two tests at the end of `crates/admission/tests/rules.rs` hold the figures.

## Cost

A read beyond its member's allowance waits for a round of heartbeats, which are 30 ms apart, and may show a hold for a second longer.
Reads can still make about one empty block a second on an idle ledger.

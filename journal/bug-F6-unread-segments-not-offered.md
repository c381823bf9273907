# F6: Young blocks that retention had not read were called too old

## How it showed

On a simulated disk, twenty blocks were stamped early, as in [Q6](bug-Q6-clock-behind-ages-new-blocks.md). When the ledger's time jumped, the replica rightly kept them, but offered its peers none of them.
A peer that had given them up, as under a limit on size, then said `too old` of blocks that were seconds old, and did not refer its client to the replica that kept them. Nothing is lost.

That lasted while older segments waited to be taken, one in each tick, and for as long as a snapshot on loan held retention back. After reads that had failed for a while, it lasted until the blocks were past retention.

## Cause

`keeps_from` took every segment with an early stamp for old, unless a block at or below it was known to be young ([Q12](bug-Q12-young-segments-not-offered.md)).
But retention stops reading as soon as it knows that the oldest segment may go, and does not repeat a read that failed ([Q7](bug-Q7-unreadable-segments-stop-retention.md)). So often nothing was known.

## Fix

Only one segment is left out on its stamp alone. Those above it are offered until retention has read that they are old. What retention reads and deletes has not changed.

## Test

`young_blocks_are_offered_while_older_ones_wait_to_be_taken` and `young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while` in `crates/node/tests/workers/early_stamps.rs`, and `random_ages.rs` beside it.

## Cost

While a replica's retention is two segments or more behind, it offers blocks that are past retention. Its peers then answer `history missing` instead of `too old`, and the client gets its answer from that replica.

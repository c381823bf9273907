# F6: Young blocks that retention had not read were called too old

**Status:** fixed.

## How it showed

On a simulated disk, twenty blocks were stamped early, as in [Q6](Q6-clock-behind-ages-new-blocks.md). When the ledger's time jumped, the replica rightly kept them, but offered its peers none of them.
A peer that had given them up, as under a limit on size, then said `too old` of blocks that were seconds old, and did not refer its client to the replica that kept them. Nothing is lost.

That lasted while older segments waited to be taken, one in each tick, and for as long as a snapshot on loan held retention back.

## Cause

`keeps_from` took every segment with an early stamp for old, unless a block at or below it was known to be young ([Q12](Q12-young-segments-not-offered.md)).
But retention stops reading as soon as it knows that the oldest segment may go. So often nothing was known.

## Fix

Only one segment that retention has not read is left out on its stamp. Those above it are offered until they have been read. While a snapshot holds the oldest segment back, retention reads on,
so that it does not offer old segments for long. The rule for deleting has not changed. The fix of [F8](F8-undated-segments-not-offered.md) has since replaced this rule.

## Test

`young_blocks_are_offered_while_older_ones_wait_to_be_taken` in `crates/node/tests/workers/early_stamps.rs`, and `random_ages.rs` beside it.
Without the reading on, simulator seeds 3245, 4368, 7846, 9051, 12969 and 14740, which CI runs, failed a first form of this fix.

## Cost

While a replica works off two segments or more that it has not read, it offers blocks that are past retention. Its peers then answer `history missing` instead of `too old`, and the client gets its answer from that replica.

## A second engineer's attack

The fix did not hold for segments that were read and showed no date, which is F8. It hid four segments in a row that began and ended with an empty block, and `random_ages.rs` failed on its fifth history once it checked the offers in all of them.
The rule that replaced it leaves out no segment on its stamp. It passes this page's tests, the six seeds above, and 20,000 random histories with loans and backlogs.

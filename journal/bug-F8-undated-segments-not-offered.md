# F8: Young segments that show no date are not offered

## How it showed

On a simulated disk, twenty blocks were stamped early, as in [Q6](bug-Q6-clock-behind-ages-new-blocks.md), and reads of them failed for a while. The replica kept them and could read them again, but offered its peers none of them.
A peer that had given them up then said `too old` of blocks that were seconds old. Nothing is lost, and the replica that keeps them still answers. By reading, the same holds of segments in a row that begin and end with an empty block.

## Cause

A read that fails is not made again ([Q7](bug-Q7-unreadable-segments-stop-retention.md)), and an empty block shows no date ([Q11](bug-Q11-empty-block-ages-history.md)).
`keeps_from` then has only the stamps to go by, up to the first block that is dated.

## Still open

The fix of [F6](bug-F6-unread-segments-not-offered.md) was first applied to such segments too, so that only one was left out. The test below passed, but simulator seed 13593 then ended with three blocks
that were wrongly called too old or kept elsewhere. That seed was not traced, and this part was undone. Reading further into such a segment, and repeating a read that failed, have not been tried.

## Test

`young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while` in `crates/node/tests/workers/early_stamps.rs` is expected to fail.

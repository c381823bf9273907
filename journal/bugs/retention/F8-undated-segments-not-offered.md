# F8: Young segments that showed no date were not offered

**Status:** fixed.

## How it showed

On a simulated disk, twenty blocks were stamped early, as in [Q6](Q6-clock-behind-ages-new-blocks.md), and reads of them failed for a while. The replica kept them and could read them again, but offered its peers none of them.
A peer that had given them up then said `too old` of blocks that were seconds old. The same held of segments in a row that begin and end with an empty block. Nothing is lost.

## Cause

A read that fails is not made again ([Q7](Q7-unreadable-segments-stop-retention.md)), and an empty block shows no date ([Q11](Q11-empty-block-ages-history.md)).
`keeps_from` then went by the stamps, up to the first block that was dated.

## Fix

`keeps_from` no longer guesses. It leaves a segment out for its age only if a block in it or above it has been read, and was made before the cutoff. That replaces the rules of [Q12](Q12-young-segments-not-offered.md) and [F6](F6-unread-segments-not-offered.md).
An offer of too much only sends a client to one more replica. An offer of too little gives it a wrong answer that is final.

Replicas with the same setting must still agree on what is too old. So once a segment's first stamp is past retention, its blocks are read up to the first that is not empty, and a read that fails is made again once the scrub has read or replaced that file.
These dates are kept apart from those that retention deletes by, so no block goes earlier than it did.

A first attempt left out one undated segment and read no further. Simulator seed 13593 failed it. One replica had the segments 1 to 174 and 175 to 267, and blocks 1, 174 and 175 showed no date.
It offered from 175, while a peer had rightly given up all through 177. That peer said `history missing` of three blocks that were too old.

## Test

In `crates/node/tests/workers/early_stamps.rs`: `young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while`, `segments_with_an_empty_block_at_each_end_are_offered_until_one_inside_is_old`
and `an_old_segment_is_offered_only_until_it_can_be_read`. `random_ages.rs` beside it now checks the offers in every history. All four fail without the fix.

With it, 20,000 random histories pass. So do the 1,988 of CI's 20,000 simulator seeds that have a retention by age. So do the 8,004 such seeds from 20,000 to 99,999.

## Cost

Retention reads one more block of each segment, and any empty ones before it. A segment whose read has failed stays on offer until the scrub's next try, ten seconds later, or until a later block is known to be old.

A replica offers an old segment until it has read it, which is usually within a tick. Its peers meanwhile answer `history missing` instead of `too old`, and the client asks that replica.

The one segment that holds both old and young blocks is still left out whole, [as documented](../../../docs/backup.md).

## A second engineer's attack

It found no wrong answer and no lost data, but a stall. The fix at first repeated a failed read in every tick. A real disk can take seconds to fail one, ten ticks a second queue up meanwhile, and appending waits for them all.
By reading, a read that takes 7 s to fail would have held that replica's history up for eight minutes or more. That read also kept every later segment from being dated.
`date_openings` now passes over a file that the scrub has yet to try again. `a_read_that_failed_is_not_made_in_every_tick_and_hides_no_later_segment` counted 300 reads in 100 ticks before that, and counts none now.

The rest held. With 40,000 empty blocks in a row, the longest step took 11 ms, and a later one 1 ms. A retention by size alone read nothing.
By reading, a gap hides no young block, and the dates go with their segment, whether retention, a repair or a recovery removes it.

A review of that repair found nothing. By reading, a file that is passed over can only make the offer larger, the scrub tries it again whatever its own rate is set to, and the blocks that retention deletes are the same.
The new test counts 300 reads again if no file is passed over. No failing disk was tried on real processes.

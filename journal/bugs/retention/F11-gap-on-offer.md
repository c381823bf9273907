# F11: A replica offered its peers a gap that every replica lacked

**Status:** fixed.

## How it showed

Simulator seed 41031294 was the only one of 40,000 to fail. Four replicas had rightly given up all blocks through 72. They answered `history missing` for blocks 62 to 72, which no replica held, and not `too old`.
That answer is retryable, and nothing is lost. But it lasts until the blocks above the gap are past retention too.

## Cause

The other three replicas had been down, and came back by a snapshot. Their oldest segment was 57 to 61, and they had a gap from 62 to 72. Block 61 was empty, so it showed no date ([Q11](Q11-empty-block-ages-history.md)).
All blocks above the gap were made after an outage, and were young. So retention rightly kept that segment, and the gap could not be given up.

`keeps_from` left the segment out, because its first block was old, and offered the history from the next height. That was the start of the gap. It passed over a gap only if that lay directly above the floor.

The fault is older than the fix of [F8](F8-undated-segments-not-offered.md), but that fix exposed it in this seed. Block 73 was empty too, and the rule before F8 wrongly left out its young segment, and the gap with it.
With that rule put back, the seed passes. If the block above the gap is not empty, that rule offers the gap as well.

## Fix

The offer begins at the first block that the replica holds above the segments that it leaves out. So no block that it holds leaves the offer, and the offer grows again as the gap is filled.
The gap stays on offer while a file that could not be read may yet supply it. Nothing is deleted by the offer.

## Test

`a_gap_above_the_last_old_segment_is_not_offered_until_it_is_filled` in `crates/node/tests/workers/early_stamps.rs`, and `no_reader_is_referred_to_a_gap_that_every_replica_lacks` in `crates/sim/tests/known_seeds.rs`.
Both fail without the fix. The oracle is unchanged.

With the fix, all 4,058 of CI's 20,000 simulator seeds that have a retention pass. Of those, 1,988 have one by age.

## Cost

While a replica has such a gap, it lists its directory once more in each tick. The replica with the gap still answers `history missing` for it, which is [Y6](Y6-gap-that-every-peer-let-expire.md#still-open).

## A second engineer's attack

It found no wrong answer, no lost data and no deadlock. A throwaway test made 1,500 random histories with a gap and empty blocks, and filled each gap from its top. They had no retention, one by size, or one by age.
The fix raised the offer in 1,523 of 41,919 steps, and never past a block that the replica held. Without a retention it changed nothing. The tests of `archive.rs` and `early_stamps.rs` pass, and Y6's expected failure there still fails as it should.

The rest is by reading. A peer says `too old` only below its own floor and below every other replica's offer. A holder that is down counts by its last word, and one that has not spoken as keeping everything.
So a gap that others share, or are filling, stays retryable while its holder offers it. A rebuilt replica's gap lies directly above its floor, and was left out before. A directory that cannot be listed keeps the gap on offer.
The catalog's lock is released before `may_regain_through` takes it again, and the one caller holds none.

A replica that fills such a gap offers the new blocks only from its next heartbeat on. If their source has left them out as its own oldest segment, they are `too old` until then, as they would be if nobody copied them.
That was already so for a gap directly above the floor. Nothing was run on real processes.

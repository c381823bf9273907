# The repair of a new segment forgot which ids its lost block does not have

**Status:** fixed for sealed segments. A block that every replica loses before its segment is sealed still stops searches.

## How it showed

`undated_copy_is_paid_again_below_a_lost_block` failed in a full run of CI, and then in 4 runs of 20 on busy cores. No file could be sent, since every search by id ended with `history_missing`.

## Cause

A search passes a lost block only by a skip index, which is made for eight segments at a time. A repair deleted the damaged segment's own index, although that was sound.
In the failing runs the scrub, which begins at a random height, found the damage before the first skip index was written.
We first suspected a bisection of headers in `file send`, and then the loader of the index of ids. A build that named the call which timed out showed the search.

## Fix

A repair first writes a skip index over that one segment, if none spans it. It leaves out an index that release 0.2.0 may have written, since [that lacks references](funding-is-not-found-by-reference.md).
The ledger's table of ids could have vouched for a new id too, but only until it first forgets one.

## Test

`a_search_passes_a_block_that_a_sealed_segment_has_lost_before_it_had_a_parent`. The case is unchanged, and held in 30 runs of 30.

## Cost

A repair writes one more index, of at most the size of the segment's own.

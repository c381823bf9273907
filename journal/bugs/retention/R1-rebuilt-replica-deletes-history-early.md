# R1: A rebuilt replica deleted history early

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) rebuilt a replica on simulated disks, under a retention by age and with clocks that were ahead. It deleted what it had just copied. Peers that had no saved retention clock took its clock, and deleted too.

## Cause

An attempt to fix [V5](V5-hole-stops-retention-by-age.md) let a provisional retention clock begin above a gap, and begin again whenever an older block came. But retention ran on a copied piece before the clock had begun again at it.

## Fix

That attempt was undone, since a deletion is worse than keeping too much.

## Test

`a_rebuilt_replica_does_not_age_a_piece_by_the_blocks_above_it` in `crates/node/tests/workers`.

# Repeats after a stall took minutes, and shut other members out

**Status:** fixed.

## How it showed

On seven machines, the last answer came 170 s after an overload of 30 s. On one, 13,255 repeats took 1.4 to 1.9 s where new offers took 0.2, and twelve members' shuffled repeats kept another's transfer waiting for 20 s. The checks were `repeats_after_a_stall_wait_for_seconds.py` and `repeats_of_a_dozen_members_shut_the_others_out.py`, which judge by time and are not in CI.

## Cause

Each repeat decoded its whole block twice, before and after its ordering, and kept nothing for another member or another turn. A member's batches rotated, so none ended before nearly all did.

## Fix

[Resolving by block](../../decisions/resolving-by-block.md). The 13,255 repeats now take 272 ms beside 158 for new offers, and the other member's slowest transfer takes 0.03 s.

## Test

`crates/node/tests/workers/backlogs.rs` counts the reads, and `lookups.rs` checks the answers against a walk through the blocks.

## Cost

Directories add up to a twentieth to a heavy block, and about 0.4 µs to appending a payment with 300 bytes of details.

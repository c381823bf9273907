# E1: A start panicked while it set blocks aside

**Status:** fixed.

## How it showed

In seed 273 of the simulator's `failed-syncs` family, a replica panicked at its start with "the catalog lists it as unsealed". Its history had holes, and blocks above them that its log did not reach.

## Cause

`History::set_aside_beyond` took all such segments out of the catalog at once, but let go of each one's open file only in turn. Keeping the lower part of the first segment
could then seal a later one, which the catalog no longer had.

## Fix

It lets go of all of them first.

## Test

`blocks_are_set_aside_from_the_middle_of_a_segment_while_later_ones_are_unsealed` in `crates/store/tests/history`.

## Cost

None.

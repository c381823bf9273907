# A statement is too old if the floor passes its newest block

**Status:** fixed.

## How it showed

It was left over from [an earlier fix](statement-while-the-floor-rises.md). The floor must pass the whole statement while that is read, and asking again succeeds.

## Cause

The start is chosen again after the floor has risen, but the end is not.

## Fix

If a statement is too old, and the floor has meanwhile passed the block at which the gateway looked at the account, it looks again at or above the floor, and reads the page anew. A period that the caller has ended below the floor is still too old.

The connector had the same race, which [a check of 0.4.0](../../reviews/check-of-release-0-4-under-retention.md) had met in 54 of 325 tries. A reader with no cursor got 410 if the floor rose before its first page. It now begins again at the new floor, as long as it has been given nothing.

## Test

[`floor_passes_the_end_of_a_statement`](../../../check/cases/floor_passes_the_end_of_a_statement.py) holds the read at the opening of a file until the floor has risen. [`floor_passes_a_connectors_first_page`](../../../check/cases/floor_passes_a_connectors_first_page.py) reads while the floor rises 40 times. Both hold. Without the fix the first fails, and the second did in two of three runs.

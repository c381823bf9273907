# A cursor within a lost place was accepted

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A hub had booked one leg of the first request of a block that a recovery lost. Its cursor got 200.

## Cause

The replica takes index 0 to mean that nothing of the block was read, and the connector passed over a date that was not the block's.

## Fix

The connector has the replica check the place after such a cursor too. Another date is now an error.

## Test

[`cursor_within_a_lost_place_is_not_told`](../../../check/cases/cursor_within_a_lost_place_is_not_told.py).

## Cost

Resuming at such a cursor reads one more page, which can take a second.

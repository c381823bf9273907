# One payment's notices made a shared read take seconds

**Status:** fixed.

## How it showed

An independent test of the first form of [resolving by block](../../decisions/resolving-by-block.md) sent 32,768 notices about one payment, and then batches of answers or returns that named it. Other members' repeats waited 3 to 14 s. No release had this.

## Cause

A read went through every mention of a payment for every lookup that waited, and its turn was charged only for the bytes.

## Fix

A block's returns and notices of one payment count as one place. A read serves at most 4,096 lookups, and each counts against the turn. The slowest repeat in that test now takes 0.03 s.

## Test

`many_notices_of_one_payment_are_one_place`, and `a_turn_ends_by_the_lookups_that_it_serves_as_well_as_by_what_it_reads`.

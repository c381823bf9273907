# The floor passed blocks below the archive's start

**Status:** fixed.

## How it showed

An independent test of the operator's tools recovered a ledger to a height below the first block of its archive. A new payment there was deleted from the replicas, and was never stored.

## Cause

The record of the start belonged to no timeline, and the floor took all below it as freed already.

## Fix

The floor rises only from the ledger's own floor. Retained blocks below the start are stored first. A lower start is recorded for the present timeline and its descendants. One start for all timelines would have given the earlier ones a hole.

## Test

`check/cases/floor_passes_blocks_below_the_archives_start.py`.

## Cost

There is a new kind of name in `start/`. Release 0.2.0 ignores it, and so does not audit those blocks.

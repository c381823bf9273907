# A loss that lay across the floor was never fetched again

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed two neighbouring packs, one on each side of the floor. The archiver called both lost, and the floor never rose again.

## Cause

The hole was fetched as a whole. The replicas refused its first block as too old, and that answer was applied to all of it.

## Fix

The part from the floor on is fetched by itself, and the alarm names only the rest.

## Test

`check/cases/loss_across_the_floor_is_never_fetched_again.py`.

## Cost

None.

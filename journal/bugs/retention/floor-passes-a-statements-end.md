# A statement is too old if the floor passes its newest block

**Status:** open.

## How it showed

It was left over from [an earlier fix](statement-while-the-floor-rises.md). The floor must pass the whole statement while that is read, and asking again succeeds.

## Cause

The start is chosen again after the floor has risen, but the end is not.

## Fix

None yet. The end should be chosen again too.

## Test

None. The floor would have to rise within one read.

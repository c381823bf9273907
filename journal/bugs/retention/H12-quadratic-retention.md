# H12: A retention that freed a long history took quadratic time

**Status:** fixed.

## How it showed

It was found by reading. A start that frees a year's history gives up three million segments.

## Cause

For each segment that it gave up, retention looked at every skip index, of which there is one for every seven segments.

## Fix

Skip indexes are kept in order, so retention now takes them from the front of each level.

## Test

`giving_up_the_oldest_does_not_look_at_all_the_others`.

## Cost

None.

# A damaged index stopped every start, or was never made again

**Status:** fixed.

## How it showed

An independent test of the disks found two faults. With one bad sector in an index, a replica exited with 74 at every start. With one flipped bit in a table of payment ids, the filters never finished loading, and the gateway answered some payments with `history_missing` for good.

## Cause

Each reader of an index handled a failed read in its own way. A lookup reported it for repair. The merge into a skip index reported a bad checksum, but took any other error as fatal. The loader of the filters reported nothing, and relied on a lookup that a skip index kept away.

## Fix

All three call `Shared::report`. A damaged index is made again at once, and an unreadable one when the same sector has failed again ten seconds later. The merge is put off until then. A failure to write the skip index itself still stops the replica.

## Test

[`bad_sector_in_an_index_stops_every_start.py`](../../../check/cases/bad_sector_in_an_index_stops_every_start.py) and [`damaged_index_of_ids_is_never_made_again.py`](../../../check/cases/damaged_index_of_ids_is_never_made_again.py) failed before the fix, and hold now.

## Cost

While a merge is put off, a lookup reads a few more indexes.

# An observer's index of the archive stops short, and old reads fail

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it. There are three ways.

1. A pack that every copy has lost stops all old reads. Deleting the index once that block is older than `archive_days`, as the manual says, does not help for up to another day.
2. If a recovery gives up indexed blocks and the floor rises into their heights, all old reads fail until the ledger has passed those heights. The log says nothing.
3. If the floor is raised by hand among blocks of the last hour that share a certificate, those below it have no receipts.

## Cause

All three are in `crates/archive/src/indexer.rs`.

1. `first_height` begins at the last snapshot before the period, and `extend` never passes a hole.
2. `last_of` compares only the index's last header with the observer's next one, which does not exist yet.
3. `is_due` stops the index at the floor, below the certificate.

## Fix

The outline [may now have gaps](../../decisions/repairing-the-outline.md).

1. The indexer passes over a lost pack, and the blocks on both sides are served.
2. When the observer enters a timeline, the segments with blocks that it gave up are dropped. So is any that the observer's own block at the floor contradicts. The log says so.
3. A receipt's proof goes on from the outline into the observer's own history. The outline also marks the blocks that have no certificate, so the proof fetches only the one that has.

## Test

[`index_that_is_deleted_as_advised_stops_at_the_same_lost_block`](../../../check/cases/index_that_is_deleted_as_advised_stops_at_the_same_lost_block.py), [`lost_pack_ends_all_old_reads`](../../../check/cases/lost_pack_ends_all_old_reads.py), [`index_with_given_up_blocks_is_not_rebuilt_once_the_floor_meets_them`](../../../check/cases/index_with_given_up_blocks_is_not_rebuilt_once_the_floor_meets_them.py) and [`payment_just_below_the_floor_has_no_receipt`](../../../check/cases/payment_just_below_the_floor_has_no_receipt.py) hold.

# An observer's index of the archive stops short, and old reads fail

**Status:** open.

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

None yet. The index should begin again above a hole, compare headers at the lower of the two ends, and reach the first certificate at or above the floor.

## Test

[`index_that_is_deleted_as_advised_stops_at_the_same_lost_block`](../../../check/cases/index_that_is_deleted_as_advised_stops_at_the_same_lost_block.py), [`index_with_given_up_blocks_is_not_rebuilt_once_the_floor_meets_them`](../../../check/cases/index_with_given_up_blocks_is_not_rebuilt_once_the_floor_meets_them.py) and [`payment_just_below_the_floor_has_no_receipt`](../../../check/cases/payment_just_below_the_floor_has_no_receipt.py) are expected to fail.

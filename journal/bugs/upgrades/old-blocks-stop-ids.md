# Missing blocks of the first rules stopped payments by id

**Status:** fixed.

## How it showed

An independent test of disks kept one replica down after a migration. No gateway took a payment by id.

## Cause

The search for an id demanded every retained block, although those of rules 1 cannot hold one.

## Fix

Neither a hole nor a floor among those blocks counts.

It costs two reads of a header at each start.

## Test

[`one_replica_down_after_a_migration_stops_all_payments_by_id`](../../../check/cases/one_replica_down_after_a_migration_stops_all_payments_by_id.py).

# An emptied replica of a restored migration called new ids too old

**Status:** fixed.

## How it showed

An independent test of payment ids migrated a ledger whose oldest blocks had expired, restored it, and emptied one disk. That gateway alone called new ids too old, until it restarted.

## Cause

A replica looked for [blocks of the first rules](old-blocks-stop-ids.md) only at its start, when an emptied disk has none.

## Fix

It also takes note of each such block that it copies from a peer, once that is proven. This costs no read.

## Test

[`emptied_replica_of_a_restored_migration_calls_new_ids_too_old`](../../../check/cases/emptied_replica_of_a_restored_migration_calls_new_ids_too_old.py).

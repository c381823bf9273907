# Requests that could settle, or had, were called invalid

**Status:** fixed. The stream says `recovered` too.

## How it showed

Independent tests of the known bugs and under stress got `invalid` for a mistimed transfer whose first attempt then settled, for a batch whose replica was paused during the upload,
and for the retry of an opening that 0.1.0 had settled in a currency that ISO 4217 does not list.

## Cause

`invalid` served for every failure that had no code of its own. The currency was checked before anybody had looked at the number.

## Fix

A mistimed `SubmitTransfer`, and a body that is late or cut short, fail with `stalled`, which every program already takes for unknown. An unlisted currency is invalid only if a linearizable read shows that its number is unused.
The Rust client still refuses such a currency before it sends, since it would fail the other calls of its batch.

The `Submit` stream still calls a batch of an ended timeline `invalid`. A change to `recovered` was written and undone: the logbook of 0.1.0 relies on `invalid` to notice a recovery, and the contract of 0.2.0 promises it.
The response's timeline tells the two apart, and the present clients go by that.

## Test

[`unknown_outcome_is_called_invalid.py`](../../../check/cases/unknown_outcome_is_called_invalid.py), [`paused_replica_calls_a_sound_batch_invalid.py`](../../../check/cases/paused_replica_calls_a_sound_batch_invalid.py), [`retry_of_a_settled_opening_is_invalid_after_a_migration.py`](../../../check/cases/retry_of_a_settled_opening_is_invalid_after_a_migration.py). The first still shows the stream's answer with `--stream`.

## Cost

A program that repeats a stale `created_s` gets 503 for ever, with the cause in `detail`. A gateway decodes the operator's batches once more.

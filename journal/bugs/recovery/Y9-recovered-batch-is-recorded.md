# Y9: A recovery told a batch that it had recorded nothing, and it was recorded

**Status:** fixed.

## How it showed

A leader survived a lost majority, and told a batch "the cluster is being recovered", which promises that the attempt recorded nothing. The batch was in the log that the recovery kept.
This was seen on the operator's stream. A member's stream was ended earlier, when the replica was closed.

## Cause

The fix for [S3](S3-lost-revocations.md) answered every batch that a gateway held as if it had been turned away before it was passed on (`on_new_timeline` in `crates/replica/src/gateway/mod.rs`).

## Fix

As for [Y8](../server/Y8-turned-away-but-recorded.md): such a batch gets no reply, and its stream fails, which leaves the outcome unknown.

## Test

`check/cases/recovered_batch_is_recorded_after_all.py`.

## Cost

A recovery ends the streams that had batches waiting, and their clients open new ones.

# Y8: A drain told a batch that it had recorded nothing, and it was recorded

**Status:** fixed.

## How it showed

On a `Submit` stream, a reply with a `problem` promises that "this attempt recorded nothing". A leader with no majority got SIGTERM, and told a batch `draining` that it had already ordered.
The client made no other attempt, and its transfer settled once a majority was back.

The shipped clients send the same again under the same numbers, so they were told the true outcome. [Y9](../recovery/Y9-recovered-batch-is-recorded.md) is the same fault in a recovery.

## Cause

The fix for [Y4](Y4-drain-without-a-majority.md) answered every batch that a gateway held as if it had been turned away before it was passed on (`Calls::dismiss_all` in `crates/server/src/gateway.rs`).

## Fix

Such a batch gets no reply. The stream gives the replies that are ready and then fails with the same problem, which leaves the outcome unknown.

## Test

`check/cases/drained_batch_settles_after_all.py`.

## Cost

A drain without a majority ends the streams that had batches waiting, and their clients open new ones.

# Y8 and Y9: A batch that was told that it had recorded nothing was recorded

## How it showed

On a `Submit` stream, a reply with a `problem` promises that "this attempt recorded nothing". Two such replies are given to batches that have already been ordered.

- **Y8.** A leader with no majority gets SIGTERM, and tells a batch `draining`. The client makes no other attempt, and its transfer settles once a majority is back.
- **Y9.** A leader survives a lost majority, and tells a batch "the cluster is being recovered". The batch is in the log that the recovery keeps.
  This was seen on the operator's stream. A member's stream was ended earlier, when the replica was closed.

The shipped clients send the same again under the same numbers, so they are told the true outcome.

## Cause

The fixes for [Y4](bug-Y4-drain-without-a-majority.md) and S3 answer every batch that a gateway holds as if it had been turned away before it was passed on:
`Calls::dismiss_all` in `crates/server/src/gateway.rs`, and `on_new_timeline` in `crates/replica/src/gateway/mod.rs`.

## Fix

Such a batch gets no reply. The stream gives the replies that are ready and then fails with the same problem, which leaves the outcome unknown.

## Test

`drained_batch_settles_after_all.py` and `recovered_batch_is_recorded_after_all.py` in `check/cases`.

## Cost

A drain without a majority, or a recovery, ends the streams that had batches waiting, and their clients open new ones.

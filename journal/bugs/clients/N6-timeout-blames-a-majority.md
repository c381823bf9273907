# N6: a call that timed out was told "no majority answered in time" by a cluster that served

**Status:** fixed.

## How it showed

The check of the promises slowed execution to 6,500 transfers a second and overloaded seven replicas, whose gateways admitted about 250,000
transfers, or 38 s of work. A heavy member's single calls (`SubmitBatch`, `SubmitTransfer` and HTTP) ended after 10 s with `stalled` and the detail
"no majority answered in time", while all seven replicas voted. Light members were served in 0.11 s throughout.

## Cause

A call outside a stream waits 10 s for its answers. The detail named one cause of that timeout, which the code never checked. The batch may also be
in a long queue, or be a repeat whose first outcome is being looked up in a slow history. An operator who believed it would look for an outage.

The rest of the error was true, so we read neither promise as broken:

- P29 allows a retryable error. `stalled` is one, and means that "this replica could not get recent enough, or an answer, in time". The outcome was unknown, and sending the same numbers again was safe.
- P32 says that a batch within its credit is not refused for load. This one was not refused: it stayed in the queue and was executed. `overloaded` would be the wrong code, since it would report a refusal.

## Fix

The detail now says "this replica had no answer in time, so the outcome is unknown", and gives the same advice. The code is unchanged.

## Test

`a_call_that_times_out_does_not_blame_a_majority_that_serves` in `crates/cli/tests/api/history.rs` reaches the same timeout without load. It repeats a
final payment at a replica whose history hangs, while the leader answers the same repeat. The overload itself was not run again.

## Cost

None. The wait is as long as before: `docs/guarantees.md` says that a heavy member's batches can wait for as long as an overload lasts. Its single
calls then time out, and each repeat takes a place in the queue. A `Submit` stream has no such timeout.

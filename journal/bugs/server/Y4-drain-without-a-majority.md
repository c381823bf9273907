# Y4: Without a majority, a replica that was told to stop answered nothing that it held

**Status:** fixed.

## How it showed

After SIGTERM it exited in 3.03 to 3.08 s, where three are promised, and closed the connections of the calls that it held. No answer was wrong: a closed
connection means that the outcome is unknown.

## Cause

`drain` in `crates/server/src/process.rs` waited the whole three seconds for those calls to settle, lingered for 20 ms more, and exited.

## Fix

It waits 2.5 s. It then answers every call that it holds with the retryable `draining`, and gives those answers 0.2 s to leave.

## Test

`without_a_majority_a_replica_that_stops_sends_its_callers_elsewhere` in `crates/cli/tests/operating/draining.rs`, and `drain_without_a_majority_answers_nothing.py` in `check/cases`.
Neither demands the three seconds, which a busy machine can always exceed.

## Cost

A drain that would have finished between 2.5 and 3 s is cut short.

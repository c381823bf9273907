# One refused call stopped every replica

**Status:** fixed.

## How it showed

A check of the client port with bare HTTP/2 frames asked for the path of `Feed` without gRPC's content type, as a member that was over its memory budget. Each replica exited with 70.

## Cause

A stream is made hot by its path. The framer took every DATA frame that `h2` wrote for a hot stream for filler, and such a refusal has a body in JSON. The subtraction overflowed, and every panic ended the process.

## Fix

DATA is filler only up to what its stream has drawn.

Every change to the framer, the decoders of `Submit`, of JSON and of presented receipts, and the conversion of a stream's batches now run under `containment::contain`. A panic there closes the connection or fails the call. The hook logs it, and exits for any other. `h2` and tonic are never called under it, since a panic poisons `h2`'s locks.

## Test

The case `one_refused_call_stops_every_replica`. In `crates/edge/src/port/wire/tests.rs`, `a_hot_stream_that_is_refused_gets_its_body_and_its_end` and `a_panic_in_the_framer_fails_only_its_connection`. In `crates/server/src/failure.rs`, `only_a_contained_panic_leaves_the_process_running`. The fuzz target `port` finds the planted bug `refusal-is-filler`.

## Cost

Two writes of a thread-local flag for each call of the framer.

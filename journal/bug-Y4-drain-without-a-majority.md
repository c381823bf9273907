# Y4: Without a majority, a replica that was told to stop answered nothing that it held

## How it showed

After SIGTERM it exited in 3.03 to 3.08 s, where three are promised, and closed the connections of the calls that it held. No answer was wrong: a closed
connection means that the outcome is unknown.

## Cause

`drain` in `crates/server/src/process.rs` waits the whole three seconds for those calls to settle, lingers for 20 ms more, and exits.

## Fix

None yet. It could give up a little earlier, and answer those calls with `draining`.

## Test

`drain_without_a_majority_answers_nothing.py` in `check/cases` is expected to fail.

## Still open

All of it.

# B2: One peer's guess at the retention clock aged another replica's history

## How it showed

The ledger's time had [jumped a year ahead](bug-L4-wrong-clocks.md). One replica kept only blocks from after the jump, and had lost its file `history-clock`. Another replica was rebuilt while its own wall clock
was ahead, and asked its peers for the clock. It deleted all blocks from before the jump at once, although another peer had told it the right clock. This was shown on `History` alone, and not on real processes.

## Cause

A replica without the file begins its clock at its oldest block. That ages nothing of its own, but it shares that guess, and `History::adopt_clock` takes the greatest of all that it hears.
So a peer's sound clock does not correct the guess, and the guess overrides a sound clock.

## Still open

A replica that has no record could take the least of the clocks that it hears, in place of its own guess. That can only keep more.

## Test

`a_clock_that_one_peer_began_after_a_jump_ages_no_other_history` in `crates/node/tests/workers/ages.rs`, which is expected to fail.

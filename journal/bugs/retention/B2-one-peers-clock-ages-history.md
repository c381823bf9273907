# B2: One peer's guess at the retention clock aged another replica's history

**Status:** fixed.

## How it showed

The ledger's time had [jumped a year ahead](L4-wrong-clocks.md). One replica kept only blocks from after the jump, and had lost its file `history-clock`. Another replica was rebuilt while its own wall clock
was ahead, and asked its peers for the clock. It deleted all blocks from before the jump at once, although another peer had told it the right clock. This was shown on `History` alone, and not on real processes.

## Cause

A replica without the file begins its clock at its oldest block. That ages nothing of its own, but it shared that guess, and `History::adopt_clock` took the greatest of all that it heard.
So a peer's sound clock did not correct the guess, and the guess overrode a sound clock.

## Fix

A clock now records the floor above which it began, and keeps that record when it is saved or passed on. A replica ignores a clock that began above a block which it holds or may yet be sent, and goes on asking.
Every clock that it does take is safe by itself, so the order of the answers does not matter. It also ignores its own saved clock if it has lost the floor above which that began.

Taking the least of the answers would not have been enough. The guess may come first or alone, and retention runs before the next answer.

## Test

`a_clock_that_one_peer_began_after_a_jump_ages_no_other_history`, `a_guess_…` and `a_saved_…` in `crates/node/tests/workers/ages.rs`.

## Cost

If every clock began above a floor, as after a restore of a recent backup, a rebuilt replica takes none until it has given up the blocks below that floor,
or [the clock has itself counted a whole retention](I6-rebuild-fetches-past-retention.md).

`history-clock` has a second frame, which an older release ignores. Without that frame the clock counts as begun at the present floor. The message that carries a clock has changed, so during an upgrade
replicas take no clock from the other release.

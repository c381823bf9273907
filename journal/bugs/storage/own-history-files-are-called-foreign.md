# A replica that has lost files refuses its own history as another directory's

**Status:** open.

## How it showed

In plain seed 914133130, replica 1 refused to start, saying that `history-manifest` and `history-floor-0` come from different data directories. No single file had been copied in. The run showed no wrong answer and no lost payment. Seed 914186257 ends with the same message.

## Cause

It is not explained. The two files hold different salts, which [`Manifest::read_own`](../../../crates/store/src/history/manifest.rs) refuses.

The replica loses `history-floor-0`, moves to another host, returns to the disk that it had left, and loses `history-manifest` too. Its disk stops during the next start, and the power then fails.
A start that finds neither file, and no blocks, draws a new salt. So our guess is that the interrupted start left a file with the new salt beside one with the old. Whether a real disk can do that, or only the simulated one, was not checked.

## Fix

None yet. The message says to take both files out, which was not tried.

## Test

`every_seed_that_is_known_to_fail_still_does`.

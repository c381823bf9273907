# A sound clock's drift passed for lost time

**Status:** fixed.

## How it showed

An independent case stopped a replica for twelve hours, with a drift of 20 parts in a million. It then met only rebooted peers, and a bare majority stalled.

## Cause

Boot dates were compared within half a second, however old the saved one was. A time service steers the wall clock and not the raw one.

## Fix

The margin [grows with the saved date's age](../../decisions/majority-of-witnesses.md). A date that 0.4.0 saved has no age, and counts as new.

## Test

`drift_of_a_sound_clock_stalls_a_bare_majority.py`, `a_sound_replica_with_right_clocks_counts_every_peer_after_any_drift_that_is_allowed` and `a_long_wait_in_doubt_does_not_pass_for_drift`.

# A clock that once stepped let a paused leader backdate payments for minutes

**Status:** fixed.

## How it showed

An independent test of the fixes stepped a follower's raw clock 0.8 s ahead, stopped the other follower, and paused the leader's machine for 20 s. A payment that was sent 10 s after the pause was dated 20 s back. Release 0.2.0 does not have the bug.

## Cause

For 20 minutes after any gain, a replica neither accused a peer of lost time nor reported the date. So nothing told the leader of its pause.

## Fix

A replica [always accuses](clock-step-hides-a-restored-machine.md), so the paused machine restarts. After [a single gain](short-pauses-silence-a-sound-clock.md) it also goes on reporting the date.

## Test

`check/cases/clock_that_once_stepped_lets_a_paused_leader_backdate_for_minutes.py`.

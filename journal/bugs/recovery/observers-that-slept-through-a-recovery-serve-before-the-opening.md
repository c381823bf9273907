# Observers that were down during a recovery become voters that are open

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

The observer never logs "closed to members". It seems to learn the handover before a voter's first report, so `follow_voters` returns at `is_in_mesh`. `lockout.follow` then needs most voters closed, and only 1 of 3 is. They stay open for good, and a second `recover` closes nothing. SIGSTOP in place of the stop shows it too.

## Fix

None has been tried. This is the proposal. A replica that enters a new timeline or epoch, and has had no order, stays closed while any voter is; and a repeated `recover` closes the present voters if one of them is closed.

## Test

`check/cases/observers_that_slept_through_a_recovery_serve_before_the_opening.py`, which is expected to fail.

# Observers that were down during a recovery become voters that are open

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

The observer never logs "closed to members". It seems to learn the handover before a voter's first report, so `follow_voters` returns at `is_in_mesh`. `lockout.follow` then needs most voters closed, and only 1 of 3 is. They stay open for good, and a second `recover` closes nothing. SIGSTOP in place of the stop shows it too.

## Fix

The observer learns the handover in the handshake of its first link, and so is a voter before any report. A process that has been an observer now closes, also as a voter, when a peer is closed in a timeline in which it has never seen another voter serve members. It then waits for `kestrel open`.

## Test

`check/cases/observers_that_slept_through_a_recovery_serve_before_the_opening.py`.

## Cost

If `open` has missed a voter, an observer that is promoted while it is down may close too. The `open` that the first one needs opens both.

## Wrong guesses

Applying that to every replica would let one voter that missed `open` close the whole cluster after a blackout.

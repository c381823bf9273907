# Short pauses of two machines made the third withhold a hold's age

**Status:** fixed.

## How it showed

An independent test of the fixes paused two machines of three, each twice for 0.35 s, and later restarted their processes. A hold of 30 s was paid after 39 s. Release 0.2.0 does not have the bug.

## Cause

The pauses added up, so the third machine's exact clock seemed to have gained on most. For 20 minutes it reported no age of the last block, and after the restarts only it knew that age.

## Fix

A replica withholds its reports only after a second gain within 20 minutes. At the first it forgets its count, as before, and reports what it has learned and counted since.

The cost is that a fast clock is heard until it has gained a second time, by peers that cannot judge it: those of release 0.2.0, and those that have just started.

## What remains

Short pauses of most machines that add up to two such gains still silence the sound one. It cannot tell them from steps of its own clock, and a late hold is the lesser harm than an early one.
A hold is then late only if all the others restart too, and by no more than after a blackout. We did not try to forgive a loss that falls in a peer's short silence.

## Test

`check/cases/short_pauses_of_two_make_the_third_forget_a_holds_age.py`. `repeated_short_pauses_of_most_machines_lose_no_elapsed_time` shows what remains, and is expected to fail.

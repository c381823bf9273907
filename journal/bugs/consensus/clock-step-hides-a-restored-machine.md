# One small clock step let a restored machine lose a payment

**Status:** fixed.

## How it showed

An independent test of the fixes stepped one raw clock of three 0.8 s ahead, and later restored another machine with its boot marker and its clock. The two served without an acknowledged payment. Release 0.2.0 does not have the bug.

## Cause

Since [the fix for fast clocks](fast-clock-ends-holds-early.md), a replica whose clock had gained told no peer what its clock must have reached, for 20 minutes. That was meant to spare sound peers a false accusation, but it hid a loss of any size.

## Fix

Every greeting carries the reading again. For 10 s after its clock has gained a second or later time, a replica takes 4 s off it.

That has two costs. In those 10 s this replica overlooks a loss of up to 4.5 s, where release 0.2.0 overlooks half a second.
And a replica whose clock runs fast again accuses a peer that has been silent for long, as in that release. That peer restarts unless enough other clocks agree with its own.

## Wrong guesses

We first sent the reading unchanged. Then 3 of the 120 seeds of the simulator's family `fast-clock` failed: a sound replica restarted in two, and the third made no progress for 15 s.
With 2 s taken off, a sound replica still restarted in one seed, whose fast clock runs at three times the speed. Taking them off from the first gain on did not help.

## Test

`check/cases/one_small_clock_step_lets_a_restored_machine_lose_a_payment.py`.

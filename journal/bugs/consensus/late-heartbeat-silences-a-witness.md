# A late heartbeat made a sound peer abstain, and a sound replica restart

**Status:** fixed.

## How it showed

In the simulator's seeds 21 and 48 of `fast-clock`, once [another fix](paused-leader-backdates-a-payment.md) had moved them. One fast clock accused a sound replica, which restarted although it heard five sound peers.

## Cause

A machine begins the next series of clock readings whenever it has dealt with an accusation. A late heartbeat of the previous series passed for a sign of a reboot, and a rebooted peer is no witness.

## Fix

The previous series is no sign of a reboot. A heartbeat that is late by two accusations still passes for one.

## Cost

None.

## Test

`a_late_greeting_of_the_last_series_is_no_sign_of_a_reboot`, and `one_monotonic_clock_that_gains_is_outvoted`.

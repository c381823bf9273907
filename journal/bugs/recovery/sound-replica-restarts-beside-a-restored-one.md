# A sound replica restarts after one peer's restore and the other's reboot

**Status:** fixed. The code that accused it is gone, and no seed shows it under the rule of doubt.

## How it showed

In `restored-memory` seed 42, replica 0 of three is restored, finds that out and restarts. Replica 1 then reboots, and is cut off for 2.7 s. Within 0.3 s of its return, replica 2 restarts as if it had lost 1.3 s. Its clock had lost nothing, and no answer was wrong.

Before the changes of 0.4.0 to time, two of 2,000 seeds of that family failed with the same message.

## Cause

Not found. The trace does not show which peer's reading accuses it. [The rule of doubt](../../decisions/doubt.md) has since replaced this code.

## Test

The seed is in `crates/sim/tests/failing/seeds.txt`.

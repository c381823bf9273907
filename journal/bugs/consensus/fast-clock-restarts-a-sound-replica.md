# One fast clock makes a sound replica give up its boot marker

**Status:** fixed. [The rule of doubt](../../decisions/doubt.md) counts only the time in which enough peers have answered.

## How it showed

In 13 of 2,000 [new `fast-clock` seeds](../../reviews/new-seeds-of-release-0-3.md), a sound replica restarted as if it had been paused. In ten of them all replicas were up.

## Cause

The replica with the fast clock accuses the others of having lost time. An accused one restarts after a second, unless a majority or most of its witnesses have agreed with its clock. These kept them from it:

- The accused or its witnesses got no messages for most of that second.
- Peers abstained because they had just rebooted. Or they only seemed to have, since each had begun two new series of its clock while the accused was down.
- The accuser or the accused had just restarted, so that the doubt had no witnesses.

## Fix

Not attempted. One accuser may be the only peer that can tell a real restore, so it cannot be ignored. The accused could wait longer for peers that have not spoken, but [such a wait can last for good](../recovery/doubt-that-never-ends.md).

## Test

Seeds 613000725 and 613001385 showed it until they were redrawn. Seeds 1 and 37 now fail with the same message, and are in `crates/sim/tests/failing/seeds.txt`.

## Cost

None.

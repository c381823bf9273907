# A peer whose clock stood still makes a leader forget its own pause

**Status:** stated limit. The guarantees list it, and the oracle [excuses it](../../decisions/dates-and-lone-clocks.md).

## How it showed

In fault seed 613061137, a new leader counted 0.28 of the 1.71 s for which it had had the last block. Holds end late by the difference.

## Cause

Its process had been stopped for 1.4 s. The only peer that then answered had been paused with its clock for 1.1 s since the two last spoke, and so contradicted the gap. The leader took the gap for a jump of its own clock, and left it out.
[The guarantees](../../../docs/guarantees.md) allow for that only if the peers have rebooted.

## Fix

Not attempted. Two monotonic clocks alone cannot show whether one jumped or the other stood still, and a hold must never end early.

## Test

None. The seed no longer fails, since the changes of 0.4.0 redrew it.

## Cost

None.

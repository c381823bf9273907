# The proof of a growth had gaps

**Status:** fixed. Since 0.4.0 a growth is [announced first](../../decisions/announced-growth.md), so the proof and two of the three cases below are gone.

## How it showed

An independent test of the fixes to the voters and the archive had `order submit` succeed without it, saw a sound disk blamed for a closed port, and had a stored growth called unsafe among voters of 0.2.0.

## Cause

Only `roster change` waited. A failed call counted as a hanging disk. A voter of 0.2.0 tells only its own height.

## Fix

An order waits too, and the refusal names both causes. A change that is no growth asks nothing more, since that made it fail in CI when a voter crashed just afterwards.

The command also asks each released voter for its own height, over a connection that is made for that one call. The answer counts only if its final header is of the new epoch, since old disks can go on with the old one.

## What was tried or ruled out

Asking the released voter through a pinned client did not help, for two reasons. The client keeps no address for it, and with one it still calls no replica that says it does not serve.

## Test

`check/cases/order_for_a_growth_succeeds_without_the_proof.py`, `growth_blames_the_disk_of_a_voter_that_it_cannot_dial.py` and `stored_growth_fails_among_voters_of_the_previous_release.py`.

## Cost

A growth needs the operator's machine to reach enough of the old voters. The operator's bearer is also shown to the released ones.

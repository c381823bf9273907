# A refused acceptance settled after a restore, if its offer was below the floor

**Status:** fixed.

## How it showed

An independent test of the connector restored a `--recent` backup in which an offer was open. The offer's rejection was lost, and a stray acceptance that had been refused then settled.

## Cause

[The guard](../../decisions/instructions-from-before-a-recovery.md) let an acceptance through if it could not read the offer's date, or the recovery's.

## Fix

An open offer counts as older than the recovery unless its block shows that it is newer.

## Cost

On a ledger that was ever recovered, accepting an offer that the floor has passed can need `after-recovery`.

## Test

[`refused_acceptance_settles_if_its_offer_is_below_the_floor`](../../../check/cases/refused_acceptance_settles_if_its_offer_is_below_the_floor.py).

# A failed wait for a growth left an order's revocations unlisted

**Status:** fixed.

## How it showed

A reading of `order submit` suggested it, and a script confirmed it. One order grew the voters and then revoked a key, while two disks hung. Both commands settled, but the key was not listed beside the profile, so a recovery would not have repeated its revocation.

## Cause

One loop listed each revocation and waited for each growth, and a failed wait ended it.

## Fix

The command lists all revocations before it waits.

## Test

`order_for_an_unstored_growth_lists_no_revocation.py`, until [that wait was removed](../../decisions/announced-growth.md).

## Cost

None.

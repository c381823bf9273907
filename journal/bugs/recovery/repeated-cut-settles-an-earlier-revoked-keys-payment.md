# A repeated `recover --cut` settles the payment of a key that it names

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`Replicas::order` in recover/mod.rs now has `best.cut_after().or(uncertified.cut_after()...)`. It used to be the other way round. After an interrupted cut, a further key's request at or below the first cut's place is kept.

## Fix

The cut is at the lower of the two places.

## Test

`check/cases/repeated_cut_settles_an_earlier_revoked_keys_payment.py`.

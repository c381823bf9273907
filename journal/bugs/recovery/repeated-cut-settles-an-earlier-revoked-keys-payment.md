# A repeated `recover --cut` settles the payment of a key that it names

**Status:** open.

## How it showed

An independent test of the fixes to recovery found it. Release 0.2.0 does not have it.

## Cause

`Replicas::order` in recover/mod.rs now has `best.cut_after().or(uncertified.cut_after()...)`. It used to be the other way round. After an interrupted cut, a further key's request at or below the first cut's place is kept.

## Fix

None has been tried. This is the proposal. Take the lower of the two.

## Test

`check/cases/repeated_cut_settles_an_earlier_revoked_keys_payment.py`, which is expected to fail.

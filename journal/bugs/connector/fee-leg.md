# A payment with a fee leg could not be returned

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. A link paid two accounts of one bank, and each return of it got 422.

## Cause

The lookup demanded a single pair of accounts.

## Fix

It takes the only leg that fits the original amount and the reference, and can hold the return. If several do, it still refuses, and `kestrel return` can name the accounts.

## Test

[`payment_with_a_fee_leg_cannot_be_returned`](../../../check/cases/payment_with_a_fee_leg_cannot_be_returned.py).

## Cost

None.

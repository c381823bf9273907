# One negative amount failed all names of a Python logbook's call

**Status:** fixed.

## How it showed

In an independent test of the clients, `submit_many` raised `ValueError` for one negative amount, and paid none of the sound names.

## Cause

The payment was encoded outside the search for its flaws.

## Fix

A value that cannot be encoded is that payment's flaw, so it alone is `Invalid`.

## Test

[`one_negative_amount_fails_all_names.py`](../../../check/cases/one_negative_amount_fails_all_names.py).

## Cost

`Logbook.submit` raises `Invalid` for such a payment, where it raised `ValueError`.

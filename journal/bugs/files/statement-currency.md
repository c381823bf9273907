# A statement in an unlisted currency was a hundred times too large

**Status:** fixed.

## How it showed

An independent test of the migration found it. 12.50 CNH in an account from 0.1.0 was written as 1250.

## Cause

An unlisted currency was taken to have no decimals.

## Fix

`file statement` refuses it, and names `kestrel statement`, which gives minor units.

## Test

[`camt_of_an_unlisted_currency_is_a_hundred_times_too_large`](../../../check/cases/camt_of_an_unlisted_currency_is_a_hundred_times_too_large.py).

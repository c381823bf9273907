# A title in euro cents paid a hundred times over

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Under "Amounts in euro cents", 1250 paid 1,250.00 EUR.

## Cause

A word counted as a unit only straight after "in", or alone in brackets.

## Fix

It also counts after a currency, and after "unit". Other wordings and languages are [still passed over](currency-in-a-title.md).

## Test

[`title_in_euro_cents_pays_a_hundred_times_over`](../../../check/cases/title_in_euro_cents_pays_a_hundred_times_over.py).

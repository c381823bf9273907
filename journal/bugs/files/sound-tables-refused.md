# Sound tables were refused

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Rows such as `101,201,75,PO123,` were refused, and so was a title with a date and a page number.

## Cause

The new guards against [split amounts](split-amount.md) and [rows above the header](rows-above-the-header.md) took codes and dates for accounts or amounts.

## Fix

A date is no value, and a code or a creditor's reference does not show that a row has shifted. An IBAN still does.

## Test

[`rows_that_end_in_a_comma_are_refused`](../../../check/cases/rows_that_end_in_a_comma_are_refused.py).

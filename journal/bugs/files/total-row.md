# A total row counted as a payment

**Status:** fixed.

## How it showed

A check of files as spreadsheets save them found it. A last row with the id "Total" and the sum of every column doubled the total of `file check`.

## Cause

Sums of account numbers look like account numbers.

## Fix

A row called "total" whose amount is the sum of those above it is refused.

## Test

`a_row_that_an_export_has_damaged_is_refused`.

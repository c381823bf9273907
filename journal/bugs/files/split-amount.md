# A comma in an amount paid the part before it

**Status:** fixed.

## How it showed

An independent test of payment files found it. `101,201,2,150.00,` paid 2.00.

## Cause

Blank cells beyond the header were allowed.

## Fix

A longer row is refused if a value lies past its last required column. So is a short whole amount before a cell such as `150.00`. An export that ends each row with a comma must give decimals if a number follows the amount.

## What was tried or ruled out

Refusing every longer row would refuse sound exports that end each row with a delimiter.

## Test

[`comma_in_an_amount_pays_the_part_before_it`](../../../check/cases/comma_in_an_amount_pays_the_part_before_it.py) and `a_row_that_an_export_has_damaged_is_refused`.

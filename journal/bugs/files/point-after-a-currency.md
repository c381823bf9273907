# A point after the currency paid a thousandth

**Status:** fixed.

## How it showed

An independent test of the clients and files had `EUR.500` paid as 0.50.

## Cause

The point was taken for a decimal one.

## Fix

A mark that directly follows the currency refuses the file.

## Test

`check/cases/point_after_a_currency_pays_a_thousandth.py`.

## Cost

`€.50` must be written as `€0.50`.

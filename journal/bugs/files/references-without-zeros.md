# References that lost their zeros were paid again

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 paid the reference `000123`, and this release paid it again as `123`.

## Cause

Former spellings were sought only for the `id` column.

## Fix

They are sought for references too. That takes up to some 600 searches in the first run of a file with numeric references.

## Test

[`references_that_lost_their_zeros_are_paid_again`](../../../check/cases/references_that_lost_their_zeros_are_paid_again.py).

# The report rejected rows that were paid

**Status:** fixed.

## How it showed

An independent test of payment files found it. After the first of three like rows was corrected, the other two were RJCT.

## Cause

A conflict was copied to its series unseen.

## Fix

Each row of a refused file is looked up. One that may have been paid is PDNG, with the place of whatever was found. That takes a search for each row.

## Test

[`report_rejects_rows_that_were_paid`](../../../check/cases/report_rejects_rows_that_were_paid.py).

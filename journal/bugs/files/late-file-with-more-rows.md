# A late file with added rows was paid again

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. CSV with ids and no name was sent with `--late`, and again with more rows once that run was past retention.

## Cause

The lasting claim was named after the least id, which an added row can replace.

## Fix

The first row's id is claimed too, so such a file takes up to two ranges. It is still not recognised if both ids change.

## What was tried or ruled out

The first id alone would not survive sorting.

## Test

[`late_file_with_an_added_row_is_paid_again`](../../../check/cases/late_file_with_an_added_row_is_paid_again.py).

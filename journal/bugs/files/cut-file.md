# K31: A file that was cut short is paid in part

**Status:** open. Its case is expected to fail.

## How it showed

A review of files found it. CSV that ends between two rows, or in some places within its last amount, is paid with exit code 0.

## Cause

Such a file has the same bytes as a whole one.

## Fix

There is none without `--count` or `--total`. Demanding one would stop every present use of CSV that gives neither. A claim refuses a cut file once the whole has been sent.

## Test

[`cut_file_is_paid_in_part`](../../../check/cases/cut_file_is_paid_in_part.py).

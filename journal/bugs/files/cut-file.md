# K31: A file that was cut short is paid in part

**Status:** fixed. [CSV now states its total, and no title is interpreted](../../decisions/totals-of-files.md).

## How it showed

A review of files found it. CSV that ends between two rows, or in some places within its last amount, is paid with exit code 0.

## Cause

Such a file can have the same bytes as a whole one. The reader compared a last amount only with those above it, so it missed every cut in the first row.

## Fix

A file that ends in its first amount, with fewer decimals than the currency has, is refused. A whole file of that form needs a line break or `--total`. A claim refuses any cut file once the whole has been sent.

## What was tried or ruled out

A file of two rows that is cut after the first is a file of one row, byte for byte, so no reader can refuse one and pay the other. Sending the whole file then pays the rest.
The same holds of a cut in a last cell that is no amount, or below rows with whole amounts, since some spreadsheets write no last line break. Demanding `--count` or `--total` would stop every present use of CSV that gives neither.

## Test

[`cut_file_is_paid_in_part`](../../../check/cases/cut_file_is_paid_in_part.py).
[`file_cut_between_rows_is_paid_in_part`](../../../check/cases/file_cut_between_rows_is_paid_in_part.py) shows what is left, and is expected to fail.

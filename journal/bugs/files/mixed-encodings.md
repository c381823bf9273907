# One row in another encoding paid the others again

**Status:** fixed.

## How it showed

An independent test of payment files found it. A row in Windows-1252 was added to a paid file in UTF-8, and each old row with an accent was paid again.

## Cause

The whole file was then read as Windows-1252, which changed references and so ids.

## Fix

A file with both is refused. A first run also seeks each row with an accent under its other reading, since 0.2.0 may have paid that. That took 10 s for 20,000 such rows.

## What was tried or ruled out

Not every valid sequence shows UTF-8: `ß“` in Windows-1252 is one. Normalising text would change old ids.

## Test

[`row_added_in_another_encoding_pays_the_others_again`](../../../check/cases/row_added_in_another_encoding_pays_the_others_again.py) and `a_file_has_one_encoding`.

# A conflicting edit claimed the name of an old file

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 began a file. An edited copy got a conflict, and from then on the true file was refused.

## Cause

Only like rows were looked up before a name was claimed.

## Fix

The first row and up to 31 others are looked up too. If any is found, all are, and a conflict refuses the file before it claims anything. That took one search for each row, until the [rule](../../decisions/admission-of-files.md) read them from the feed.

## What was tried or ruled out

Looking up every row of every new file would cost about 10 s for 20,000 rows.

## Test

[`conflicting_edit_claims_the_name_of_an_old_file`](../../../check/cases/conflicting_edit_claims_the_name_of_an_old_file.py).

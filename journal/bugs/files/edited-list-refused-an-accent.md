# An edited list refused an added row with an accent

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A CSV file with plain ids gained a row at its top, and was paid. With `Zoë-1` added below, it was refused as changed.

## Cause

An edit of a list makes no claim, so the file was compared with its first version.

## Fix

After a list, an id with an accent may stand below as many rows as were claimed, since saving gives no plain id an accent. That version is claimed. An added id such as `007` still refuses an edited list, because it may be a rewritten `7`.

## What was tried or ruled out

A claim for each edit would make every run read them all, and would refuse a name that is used monthly once its first claim is past retention.

## Test

[`edited_list_refuses_an_added_row_with_an_accent`](../../../check/cases/edited_list_refuses_an_added_row_with_an_accent.py).

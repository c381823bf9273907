# `member show` hid an archiver's key

**Status:** fixed.

## How it showed

An independent test of the guards found it. A bearer key of an archiver's could export every block, and `kestrel member show 0` did not list it.

## Cause

The API lists archivers' keys apart, and the command printed only the other lists.

## Fix

It prints those lists too.

## Test

[`member_show_hides_an_archivers_key`](../../../check/cases/member_show_hides_an_archivers_key.py).

## Cost

None.

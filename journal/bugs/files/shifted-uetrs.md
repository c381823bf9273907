# A message with shifted UETRs paid a row twice

**Status:** fixed.

## How it showed

An independent test of the fixes to files sent a paid message again with each UETR moved up by a row. The last row was paid again.

## Cause

A row counted as keeping its id if that id was recorded for any payment, or if its claimed id stood anywhere in the file. [The fix for like rows](one-of-two-like-rows.md) had added the first.

## Fix

The recorded payment must be the row's, and the claimed id must stand in a like row.

## Test

`check/cases/message_with_shifted_uetrs_pays_a_row_twice.py`.

## Cost

None.

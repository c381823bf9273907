# The minimal client missed later voters that have moved

**Status:** fixed.

## How it showed

An independent test of the fixes to the voters and the archive moved such voters as the runbook says.

## Cause

It took their addresses from the handover, and not from the profile's `[[observer]]` tables.

## Fix

Rule 4 and `pay.py` take a voter's address from the `[[observer]]` table with its id, if there is one.
Unlike the full clients they compare no keys, since the commands that write a profile keep such a table only for the voter's present key.

## Test

`check/cases/minimal_client_misses_voters_that_have_moved.py`.

## Cost

None.

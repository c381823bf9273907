# The minimal client misses later voters that have moved

**Status:** open.

## How it showed

An independent test of the fixes to the voters and the archive moved such voters as the runbook says.

## Cause

It takes their addresses from the handover, and not from the profile's `[[observer]]` tables.

## Fix

None has been tried.

## Test

`check/cases/minimal_client_misses_voters_that_have_moved.py` is expected to fail.

## Cost

None.

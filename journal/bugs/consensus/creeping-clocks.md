# Clocks that crept past a day's lead were granted another day

**Status:** fixed.

## How it showed

An independent test of the fixes to time passed each day's limit in steps of 25 ms, and had a payment dated three days ahead.

## Cause

The ledger's date passed the limit just before the clocks did, and the count began again.

## Fix

It begins again only beyond the slack that the limit has.

## Test

`check/cases/creeping_clocks_pass_the_days_limit.py`.

## Cost

None.

# One wrong clock judged the close of a day

**Status:** fixed.

## How it showed

An independent test of the core set one gateway's clock a day back, and had the retry of a settled close called invalid. A day ahead, it let tomorrow be closed.

## Cause

The guard against closing tomorrow read the gateway's own wall clock.

## Fix

It reads the ledger's date and the one that most clocks agree on. Its own clock counts only while it knows neither.

## Test

`check/cases/one_wrong_clock_judges_the_close_of_a_day.py`.

## Cost

None.

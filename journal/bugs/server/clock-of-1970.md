# A blackout that reset one clock to 1970 stalled all seven

**Status:** fixed for certificates that this release issues or renews.

## How it showed

An independent test of the core restarted all replicas, one with its clock at 1970. That one refused its own certificate, and the roll call waited for it.

## Cause

Certificates were valid from 1975, the library's default.

## Fix

They are valid from 1970.

## Test

`check/cases/blackout_that_resets_one_clock_to_1970_stalls_all_seven.py`.

## Cost

None.

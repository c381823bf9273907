# A leader's slow clock let an expired hold be paid

**Status:** fixed.

## How it showed

An independent test of the fixes ran the leader's raw clock at half speed. A hold of 30 s was paid after 36 s.

## Cause

Since the fix for fast clocks, a leader took no peer's word on the age of a block that it had cut.

## Fix

It takes their word again for 20 minutes after its clock is found to have lost time.

## Test

`check/cases/leaders_slow_clock_lets_an_expired_hold_be_paid.py`.

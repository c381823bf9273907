# A clock that once stepped let a jump stall five replicas

**Status:** fixed.

## How it showed

An independent test of the fixes stopped two of seven replicas, stepped one raw clock 0.8 s ahead, and later had another jump 3 s ahead. The five settled nothing for 45 s. Release 0.2.0 does not have the bug.

## Cause

For 20 minutes the first replica told no peer what its clock must have reached. So it was no witness for the three that the second accused, and they found no majority.

## Fix

A replica [always sends that reading](clock-step-hides-a-restored-machine.md).

## Test

`check/cases/clock_that_once_stepped_lets_a_jump_stall_five_replicas.py`.

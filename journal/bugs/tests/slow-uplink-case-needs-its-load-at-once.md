# The case of a slow uplink needs its whole load in the first five seconds

**Status:** fixed.

## How it showed

`leader_with_a_slow_uplink_stays.py` failed once in four runs with "this machine does not carry the load", on 32 cores at a load average of 200. That was the only failure in about 2,600 runs of cases on that machine.
It needs a mean of 54,000 requests a second before its fault. Its first five seconds carried 33,000, 37,000, 26,000, 50,000 and 59,000.

## Cause

The case takes its one sample as soon as the load begins. It is among the first cases to start, so the other slow cases are then setting up their clusters too.
The rate was still rising, so a later sample would probably have passed. That was not shown.

## Fix

The case waits for five seconds that carry the load, and keeps the same threshold.

## Test

The case itself.

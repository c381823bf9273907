# Each restart lets wrong clocks carry the date another day ahead

**Status:** open.

## How it showed

A review of the known issues found it. All clocks step 23 hours ahead, the replicas restart one at a time, and the clocks step as far again. Payments are then dated 46 hours ahead, and nobody has confirmed that.

## Cause

A replica adds up the steps that it has followed only in memory.

## Fix

None yet. It should store the first date that it followed.

## Test

[`restart_lets_wrong_clocks_add_another_day`](../../../check/cases/restart_lets_wrong_clocks_add_another_day.py) is expected to fail.

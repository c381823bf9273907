# With three replicas down, one wrong clock stalls the rest

**Status:** open.

## How it showed

A review of the known issues found it. A monotonic clock jumps or stands for half a second, or a wall clock is as wrong after a reboot. Nothing settles until another replica is back, or the operator acts.

## Cause

It [looks like a restore](one-jumping-clock-unseats-three.md#why-the-stall-has-no-fix) of the other machines.

## Fix

None yet. A replica could skip that doubt where its machine has a generation counter, or the operator states that machines are never restored.

## Test

[`one_jumping_clock_stalls_a_bare_majority`](../../../check/cases/one_jumping_clock_stalls_a_bare_majority.py) is expected to fail.

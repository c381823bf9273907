# With three replicas down, one wrong clock stalls the rest

**Status:** partly fixed. Machines without a generation counter still stall, and no fix is possible for them.

## How it showed

A review of the known issues found it. A monotonic clock jumps or stands for half a second, or a wall clock is as wrong after a reboot. Nothing settles until another replica is back, or the operator acts.

## Cause

It [looks like a restore](one-jumping-clock-unseats-three.md#why-the-stall-has-no-fix) of the other machines.

## Fix

The hypervisor's generation counter is part of the boot id, and is read before each round of events. So a replica that has one knows that it was not restored, which is all that an operator's vouch says.
When its doubt has lasted for a second, it does what a vouch makes it do: it restarts with its boot marker, in the next series of its clock. Nothing changes for a machine without a counter, and a peer's counter does not help it.

| Option | Outcome |
|---|---|
| A machine with a counter is never in doubt | It may still have been paused, and would [keep its old date](../../decisions/doubt.md#the-options). |
| A setting that says that machines are never restored | Not built. A false one loses payments, and the vouch already gives that word when it is needed. |
| It vouches for itself | Chosen. It adds no state to the rule of doubt. |

If the jump has also moved the wall clock by over 5 s, no replica can tell the date afterwards, and payments wait until four clocks agree.

## Test

`one_jumping_clock_stalls_machines_with_generation_counters.py`, in which a file stands in for the device, and `within_a_bare_majority_a_generation_counter_ends_the_doubt_that_one_clock_has_raised`.
[`one_jumping_clock_stalls_a_bare_majority`](../../../check/cases/one_jumping_clock_stalls_a_bare_majority.py) has no counters, and is expected to fail.

## Cost

Each such jump costs a second and a restart of the accused replicas.

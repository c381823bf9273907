# A refused instruction settled after a recovery, if its date was ahead

**Status:** fixed.

## How it showed

An independent test of [the guard](../../decisions/instructions-from-before-a-recovery.md) found it. JSON from a hub whose clock was 55 s fast was refused, a recovery lost the refusal, and the same bytes then settled. So did a message whose `CreDtTm` had no offset and came from the east.

## Cause

The guard compared the recovery with the time that the instruction states. An attempt waits only for the earliest time that this can mean, which is a minute less for JSON, and that of UTC+14 for a local time.

## Fix

The guard uses that earliest time, and the second date of a file is gone.

## What was ruled out

- Making each attempt wait for the stated time delays every payment of such a hub, or refuses it, to spare it an option after a disaster.
- Withholding only what is still dated in the future misses a repeat that comes later.
- Telling of a refusal only once the stated time has passed would hold up the stream, for hours in the second case.

The repeat of an eastern message and a new local one can be the same bytes at the same moment, so no rule pays one and not the other.

## Test

[`fast_hub_clock_lets_a_refused_instruction_settle`](../../../check/cases/fast_hub_clock_lets_a_refused_instruction_settle.py) and [`eastern_local_time_lets_a_refused_message_settle`](../../../check/cases/eastern_local_time_lets_a_refused_message_settle.py).

## Cost

New JSON needs `after-recovery` for the first minute of a timeline, and a new message with no offset for 14 hours more than its zone is behind UTC. [Four tests](../../reviews/changed-tests/copies-and-late-instructions.md) expected neither.

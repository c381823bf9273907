# A refused instruction settled after a recovery, if its date was ahead

**Status:** partly fixed. JSON from a fast clock can still settle if only the stream or a status has told of its refusal.

## How it showed

An independent test of [the guard](../../decisions/instructions-from-before-a-recovery.md) found it. JSON from a hub whose clock was 55 s fast was refused, a recovery lost the refusal, and the same bytes then settled. So did a message whose `CreDtTm` had no offset and came from the east.

## Cause

The guard compared the recovery with the time that the instruction states. An attempt waits only for the earliest time that this can mean, which is a minute less for JSON, and that of UTC+14 for a local time.

## Fix

For a message, the guard uses that earliest time.

The same was built for JSON, and stopped the fast hub. But it gave every hub with a true clock 409 for the first minute of a timeline, which broke three cases, so it was taken out.
Now the connector answers JSON with a refusal or a rejection only once the ledger's date has reached the instruction's. Any later recovery is then later than that date too, and a true clock loses nothing. In a timeline's first minute it also withholds JSON that is dated over a second ahead.

## What is left

The stream and a status tell of a refusal at once. They would need the instruction's date, which the details do not hold, and a stream that waited would let incoming offers expire. The repeat then settles if the recovery comes before the instruction's time, and the repeat after it.
Withholding JSON that arrives late in that first minute would narrow this, but would refuse a true hub's instruction that had merely been retried.

## What was ruled out

- Making each attempt wait for the stated time delays every payment of such a hub, or refuses it, to spare it an option after a disaster.
- Withholding only what is still dated in the future misses a repeat that comes later.
- Telling of a refusal only once the stated time has passed would hold up the stream for hours, where that is a local time.

The repeat of an eastern message and a new local one can be the same bytes at the same moment, so no rule pays one and not the other.

## Test

[`fast_hub_clock_lets_a_refused_instruction_settle`](../../../check/cases/fast_hub_clock_lets_a_refused_instruction_settle.py) and [`eastern_local_time_lets_a_refused_message_settle`](../../../check/cases/eastern_local_time_lets_a_refused_message_settle.py) hold. [`fast_hub_clock_lets_a_refusal_on_the_stream_settle`](../../../check/cases/fast_hub_clock_lets_a_refusal_on_the_stream_settle.py) is expected to fail.

## Cost

A new message with no offset needs `after-recovery` for 14 hours more than its zone is behind UTC. [One test](../../reviews/changed-tests/copies-and-late-instructions.md) demanded otherwise.
A refusal of JSON takes one more read, and comes as late as its sender's clock is fast.

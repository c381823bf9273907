# A refused instruction settled after a recovery, if its date was ahead

**Status:** partly fixed. JSON from a fast clock can still settle, if the recovery comes within a minute of the refusal.

## How it showed

An independent test of [the guard](../../decisions/instructions-from-before-a-recovery.md) found it. JSON from a hub whose clock was 55 s fast was refused, a recovery lost the refusal, and the same bytes then settled. So did a message whose `CreDtTm` had no offset and came from the east.

## Cause

The guard compared the recovery with the time that the instruction states. An attempt waits only for the earliest time that this can mean, which is a minute less for JSON, and that of UTC+14 for a local time.

## Fix

For a message, the guard uses that earliest time.

## What is left

The same was built for JSON, and stopped the fast hub. But it gave every hub with a true clock 409 for the first minute of a timeline, which broke three cases, so it was taken out.
The next attempt is to tell no refusal of an instruction that is dated ahead, in its answer, a status or the stream, until the ledger's date in that timeline has passed it. A refusal that was told then predates any later recovery by its own date, and a true clock loses nothing. The stream would need the instruction's date, which the details do not hold.

## What was ruled out

- Making each attempt wait for the stated time delays every payment of such a hub, or refuses it, to spare it an option after a disaster.
- Withholding only what is still dated in the future misses a repeat that comes later.
- Telling of a refusal only once the stated time has passed would hold up the stream for hours, where that is a local time.

The repeat of an eastern message and a new local one can be the same bytes at the same moment, so no rule pays one and not the other.

## Test

[`fast_hub_clock_lets_a_refused_instruction_settle`](../../../check/cases/fast_hub_clock_lets_a_refused_instruction_settle.py) is expected to fail, and [`eastern_local_time_lets_a_refused_message_settle`](../../../check/cases/eastern_local_time_lets_a_refused_message_settle.py) holds.

## Cost

A new message with no offset needs `after-recovery` for 14 hours more than its zone is behind UTC. [One test](../../reviews/changed-tests/copies-and-late-instructions.md) demanded otherwise.

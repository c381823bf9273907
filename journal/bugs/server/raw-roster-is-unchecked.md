# A raw `set_roster` could drop every voter, or make an unsafe growth

**Status:** fixed.

## How it showed

An independent test of the core noted, by reading, that only the command line refused to drop a majority of the voters.

## Cause

Execution checks only that the next voters are ready. It knows nothing of earlier epochs.

## Fix

The gateway makes the command line's two checks, on streams and on single batches, with or without approvals. An unsafe roster is `invalid`, by the handovers alone, so all gateways agree.
The answer is a retryable `stalled` if the gateway does not know the preceding epoch, or if too few old voters are ready for a growth. No verdict changes.

The gateway does not check that a dropped minority is dead, or that its history is elsewhere. Only the commands do.

## Test

[`raw_roster_makes_an_unsafe_change.py`](../../../check/cases/raw_roster_makes_an_unsafe_change.py) fails on 0.2.0, and holds now. `outgrow_the_founders` sends the same on a stream.

## Cost

Two changes cannot be sent together. The check holds only once every gateway is upgraded.

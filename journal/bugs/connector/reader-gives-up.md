# A standard reader never came back after an outage

**Status:** fixed.

## How it showed

A check against the standard and common clients found it. It reconnected while the ledger was out of reach, got 503, and ended for good.

## Cause

By the standard, any status but 200 is final.

## Fix

A follower whose first page fails for now gets 200, a comment and `retry`. So does a ninth reader, if its headers show a standard client. A reader from `now` waits instead, since it has no cursor to come back with.

## Test

[`event_source_never_comes_back_after_an_outage`](../../../check/cases/event_source_never_comes_back_after_an_outage.py).

## Cost

None.

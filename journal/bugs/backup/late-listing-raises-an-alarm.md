# A store that lists a new object late raises an alarm of loss

**Status:** open.

## How it showed

A test of faults from public reports found it. The store held every object, but listed a new snapshot 2 s late. The archiver's alarm froze the floor until the operator resolved it.

## Cause

`keep_restorable`, in the archiver's scrub, takes a snapshot that is not listed for lost.

## Fix

None yet. Only a failed read should show a loss.

## Test

[`late_listing_raises_a_false_alarm_of_loss`](../../../check/cases/late_listing_raises_a_false_alarm_of_loss.py) is expected to fail.

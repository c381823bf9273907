# A store that lists a new object late raises an alarm of loss

**Status:** fixed.

## How it showed

A test of faults from public reports found it. The store held every object, but listed a new snapshot 2 s late. The archiver's alarm froze the floor until the operator resolved it.

## Cause

`keep_restorable`, in the archiver's scrub, takes a snapshot that is not listed for lost.

## Fix

The archiver remembers the name of the snapshot that it last wrote, and calls that lost only if it cannot be read. The record of the archive's start had the same fault, and is now read by its name too.

A pack that is listed late is fetched from the cluster again, and raises no alarm, since the floor passes only packs that are listed.

## Test

[`late_listing_raises_a_false_alarm_of_loss`](../../../check/cases/late_listing_raises_a_false_alarm_of_loss.py) holds. The record of the start has no test.

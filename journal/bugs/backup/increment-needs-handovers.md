# An increment needed more than the earlier manifest

**Status:** fixed.

## How it showed

An independent test of the operator's tools took an increment with the founding profile after a change of the voters. It failed without the earlier backup's `handovers`.

## Cause

The manifest was checked before the command had learned the handovers.

## Fix

It learns them from the cluster first.

## Test

`check/cases/increment_needs_more_than_the_manifest.py`.

## Cost

One more read.

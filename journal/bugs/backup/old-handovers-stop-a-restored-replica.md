# Old handovers stopped a restored replica

**Status:** fixed.

## How it showed

An independent test of the operator's tools restored a cluster onto its old machines, after a change of the voters. Every replica exited with 78.

## Cause

The new directory had no `handovers`, so copying it left the old cluster's in place.

## Fix

`restore` writes an empty one.

## Test

`check/cases/old_handovers_stop_a_restored_replica.py`.

## Cost

None.

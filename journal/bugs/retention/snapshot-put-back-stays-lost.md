# A snapshot that was put back stayed lost

**Status:** fixed.

## How it showed

An independent test of the operator's tools put a lost part back and resolved the alarm, as the manual says. The archive still could not be restored.

## Cause

The scrub had moved the snapshot's sound head to `damaged/`, and nothing brought it back.

## Fix

`archive resolve` without `--accept` lists that head again, [if every part can be read](resolve-lists-a-broken-snapshot.md).

## Test

`check/cases/snapshot_that_is_put_back_stays_lost.py`.

## Cost

None.

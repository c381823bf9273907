# An archive's first snapshot vanishes unnoticed

**Status:** open.

## How it showed

An independent test of the operator's tools removed the object that lists the first snapshot. The scrub, the archiver and an audit all succeeded.

## Cause

A scrub visits only the snapshots that are listed, and no record names the first.

## Fix

None has been tried. Parts without a head prove nothing, since a killed write leaves the same. A record beside `start/` would.

## Test

`check/cases/vanished_snapshot_passes_scrub_and_audit.py` is expected to fail.

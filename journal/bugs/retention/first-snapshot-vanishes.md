# An archive's first snapshot vanishes unnoticed

**Status:** fixed.

## How it showed

An independent test of the operator's tools removed the object that lists the first snapshot. The scrub, the archiver and an audit all succeeded.

## Cause

A scrub visits only the snapshots that are listed, and no record names the first.

## Fix

A record in `first-snapshot/` names the lowest snapshot of each timeline. It is written after that snapshot, or by the first scrub of an older archive. A scrub raises the alarm if the snapshot is not listed, and an audit fails while no alarm has told of it.
Parts without a head would prove nothing, since a killed write leaves the same. A later snapshot needs no record, since execution from an earlier one gives the same state.

## Test

`check/cases/vanished_snapshot_passes_scrub_and_audit.py`.

## Cost

One more small object, which 0.2.0 ignores. A snapshot that vanished before the record was written stays unnoticed.

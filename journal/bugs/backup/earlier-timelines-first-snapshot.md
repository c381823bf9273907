# An earlier timeline failed its audit, and the loss of its first snapshot went unnoticed

**Status:** fixed.

## How it showed

An independent test of the fixes to the voters and the archive audited and scrubbed an archive after a recovery had taken the floor back.

## Cause

The earlier timeline admits a snapshot that the later one stored below the branch point, but not the packs that follow it. A scrub checks only the present timeline's first snapshot.

## Fix

A reader of an earlier timeline leaves out the snapshots that lie below that timeline's recorded start. A reader of the newest keeps them, since there they show that a record of the start is lost.

A scrub looks for every snapshot that `first-snapshot/` records, by its height and term. An audit still demands only those that its timeline admits.

## Test

`check/cases/sound_earlier_timeline_fails_its_audit.py` and `scrub_misses_the_first_snapshot_of_an_earlier_timeline.py`.

## Cost

If an earlier timeline's first snapshot vanishes, an alarm freezes the floor until the operator accepts the loss, as when that snapshot decays.

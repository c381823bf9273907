# An earlier timeline fails its audit, and the loss of its first snapshot goes unnoticed

**Status:** open.

## How it showed

An independent test of the fixes to the voters and the archive audited and scrubbed an archive after a recovery had taken the floor back.

## Cause

The earlier timeline admits a snapshot that the later one stored below the branch point, but not the packs that follow it. A scrub checks only the present timeline's first snapshot.

## Fix

None has been tried.

## Test

`check/cases/sound_earlier_timeline_fails_its_audit.py` and `scrub_misses_the_first_snapshot_of_an_earlier_timeline.py` are expected to fail.

## Cost

None.

# A scrub failed on a sound archive that is read-only

**Status:** fixed.

## How it showed

An independent test of the fixes to the voters and the archive scrubbed one that 0.2.0 had written.

## Cause

The scrub could not write the new record of the first snapshot.

## Fix

That only warns.

## Test

`check/cases/scrub_fails_on_a_sound_archive_that_is_read_only.py`.

## Cost

The loss of such an archive's first snapshot goes unnoticed.

# A disk with a handover that a recovery gave up was not restored

**Status:** fixed.

## How it showed

An independent test of the fixes to the voters and the archive tried it with the newest profile.

## Cause

The profile's timeline refused the disk's own handover.

## Fix

The handovers are read without that timeline, as for a backup.

## Test

`check/cases/disk_with_a_given_up_handover_is_not_restored.py`.

## Cost

None.

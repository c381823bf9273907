# The migration believed no boot marker of 0.1.0

**Status:** fixed.

## How it showed

An independent test of the migration found that it refused six current disks of seven. It also took four disks that their markers showed to be old, and lost an acknowledged payment.

## Cause

Release 0.2.0 added to the name of a boot, and judged old markers by the new name. The tests' fixtures hold no marker.

## Fix

A marker counts under either name. The new name is still needed, since it shows old data that was put back after a migration. The verdict is not kept in the fence, because a copy of the disk would bring it back.

## Test

`check/cases/migration_believes_no_boot_marker_of_the_old_release.py` and `check/cases/migration_takes_disks_that_are_known_to_be_old.py`.

## Cost

A replica whose conversion is interrupted after its old log was renamed starts as it would after a reboot.

# A repeated migration forgot that the disk was current

**Status:** fixed.

## How it showed

An independent test of the migration made `migrate apply` fail at its last step, and ran it again. The replica was left untrusted. With another machine dead, the cluster stalled until someone vouched.

## Cause

The old boot marker describes the old log. Once that was renamed, the second run had no evidence left.

## Fix

The first run records its finding beside the boot marker, with the boot, the plan and the directory's inode. A reboot loses that record as it loses the marker, and the first start removes it. The fence would be the wrong place, since an old copy of the disk would bring it back.

## Test

`check/cases/repeated_migration_forgets_that_the_disk_is_current.py`.

## Cost

None.

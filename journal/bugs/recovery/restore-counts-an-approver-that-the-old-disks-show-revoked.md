# A restore counts an approver that the old disks show as revoked

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. `restore` accepted an approver's signature, and then named that very key as revoked.

## Cause

It checked the order before it read the old disks.

## Fix

It reads them first, and also counts an order's revocation of an approver that only a log holds. It no longer takes its own new keys for lost ones with the same ids. Those two cases were found by reading, and have no test.

## Test

`check/cases/restore_counts_an_approver_that_the_old_disks_show_revoked.py`.

## Cost

None.

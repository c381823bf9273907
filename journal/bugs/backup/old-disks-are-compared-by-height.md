# `restore` overlooked an old disk of a newer timeline

**Status:** fixed.

## How it showed

It was a known issue. A recovery gave up an archive's last 100 blocks, and a payment then settled at height 8. The restore of that archive, which ended at 107, succeeded beside the disks that held the payment.

## Cause

The old disks were searched only above the height at which the source ends. A recovery uses heights again.

## Fix

A block of a newer timeline counts as later at any height, in a history and in a log. The search for later revocations follows the same rule.

## Test

`check/cases/restore_overlooks_a_disk_of_a_newer_timeline.py`.

## Cost

Restoring an archive's earlier timeline on purpose, beside such disks, takes `--ends-at`.

## What the fix broke

An independent test had `restore` revoke a sound key, because a newer timeline had given its id to another key and revoked that. Such a revocation is now passed over if a disk's history shows the other key's addition.
The test is `restore_revokes_a_key_for_its_namesake_of_a_newer_timeline.py`.

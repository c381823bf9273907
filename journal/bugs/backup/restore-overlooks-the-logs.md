# `restore` overlooked what only the old disks' logs held

**Status:** fixed.

## How it showed

An independent test cut the power just after a payment, and restored an archive that lacked it. The command succeeded, although all three disks beside the profile held the payment.

## Cause

It read only their histories, which are synced later than the logs.

## Fix

It reads the logs too. An uncertified request counts, since it may have been acknowledged.

## Test

`check/cases/restore_after_a_power_cut_overlooks_the_old_disks_logs.py`.

## Cost

None.

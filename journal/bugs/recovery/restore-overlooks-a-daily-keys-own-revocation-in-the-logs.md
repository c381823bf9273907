# A restore overlooks a daily key's own revocation in the logs

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. A daily key revoked itself just before a power cut, and paid again after a restore beside the old disks.

## Cause

A revocation in a log counted only if a full key had sent it.

## Fix

A key of any role may revoke itself in a signed batch, so that counts too.

## Test

`check/cases/restore_overlooks_a_daily_keys_own_revocation_in_the_logs.py`.

## Cost

None.

# `restore` misses a revocation that only the old disks' logs hold

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it.

## Cause

`old_disks::later_revocations` reads only the history, which a power cut shortens back to the last snapshot. It is the mistake that the same merge fixed in `require_no_more_on`. Nothing warns.

## Fix

`restore` also reads the logs, at the heights that no history has. A log holds no outcomes. So a revocation there counts if a full key in force sent it, and that key is the operator's, or the member's own and has signed.

## Test

`check/cases/restore_overlooks_a_revocation_in_the_old_disks_logs.py`, and `a_logged_revocation_counts_only_if_its_sender_had_the_right`.

## Cost

A revocation that was ordered but never acknowledged is made too.

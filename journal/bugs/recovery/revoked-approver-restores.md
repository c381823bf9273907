# A revoked approver counted for a restore

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

`restore` dropped the operator's entries of `revocations` unread.

## Fix

A listed approver does not count for the order to restore, unless the backup has too few others. The restored ledger still has that key, since only an order can revoke it, so `restore` and `open` name it.

## Test

`check/cases/revoked_approver_restores_and_issues_money.py`.

## Cost

None.

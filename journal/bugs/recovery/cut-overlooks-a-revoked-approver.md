# `recover --cut` executed a revoked approver's order

**Status:** fixed.

## How it showed

An independent test of recovery named an approver's key with `--revoked`. The command found nothing to cut, and issued money by an uncertified order that this key had approved.

## Cause

Only a batch's sender was compared with the named keys.

## Fix

A batch counts under its sender and each of its approvers, in the list and in the cut.

## Test

`check/cases/recover_issues_money_by_a_revoked_approvers_order.py`.

## Cost

An order with approvals to spare is cut too, and must be proposed again.

# One key can do what cannot be undone

**Status:** open.

## How it showed

A review of signing found it. The operator's full key alone raises the floor, retires a member's clients and confirms a date. A key that has seen an order can use its number first.

## Cause

`Admin::needs_approval` exempts those commands, and an order's number is an ordinary number of the operator's.

## Fix

None was made. Release 0.2.0 documents each of these commands with one key, so scripts that run them would fail. The archiver raises the floor unattended, so its key would keep that power in any case.

## What was tried

The three commands were made to need approvals. The script then held, but `order_for_a_setting_can_be_proposed_anew.py` could no longer raise the floor. The change was left out.

## Test

`check/cases/one_key_does_what_cannot_be_undone.py`, which is expected to fail.

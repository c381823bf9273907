# An issue that paid was said to move no money

**Status:** fixed.

## How it showed

An independent test of the fixes issued money under the id of a refused withdrawal.

## Cause

The note counted any earlier funding, but under rules 3 only an issue bars an issue.

## Fix

The note needs an earlier request of the same kind. The command of 0.2.0 can still print it wrongly.

## Test

`check/cases/issue_that_pays_is_said_to_move_no_money.py`.

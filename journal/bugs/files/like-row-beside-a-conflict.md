# A like row was paid beside a conflict

**Status:** fixed.

## How it showed

An independent test of payment files found it. Rows of 500 and 1000 were corrected to three of 500, and the third was paid.

## Cause

Rows that were all equal were not looked up.

## Fix

The [claim](../../decisions/claims-of-files.md) refuses the changed file. Where there is none, every like row of a begun series is looked up.

## Test

[`like_row_is_paid_beside_a_conflict`](../../../check/cases/like_row_is_paid_beside_a_conflict.py).

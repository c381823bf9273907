# K78: The operator's ranges have no limit

**Status:** open.

## How it showed

A review found it in the code. In the test, a daily key starts 20,480 ranges, which is five times a member's default limit.

## Cause

The operator has no limits, so that none can stand in the way of a correction. All its keys share that, and each range stays in every replica's memory.

## Fix

None was made. A limit changes verdicts, and must not let a daily key use up the ranges that its own revocation needs.

## What was tried

Under rules 3, a daily key's batch without approvals was made over bound once the operator had 16,384 ranges. The script then held. The change was left out because, by reading, every order adds a range to that count, so sound use would stop the daily key in time.

## Test

[`operators_ranges_have_no_limit.py`](../../../check/cases/operators_ranges_have_no_limit.py) is expected to fail.

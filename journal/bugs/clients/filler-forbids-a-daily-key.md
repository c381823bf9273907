# After a recovery, the logbook of a daily key had sound commands forbidden

**Status:** fixed. No release had it.

## How it showed

An independent test of the fixes froze accounts through a logbook with the operator's daily key. One command was refused, and a recovery lost them all. On every rerun the sound commands were forbidden.

## Cause

The logbook [filled the refused number](lost-refusals-stay-gaps.md) with a transfer, which that key may not send. A gateway forbids a batch as a whole.

## Fix

In both clients, the operator's logbook fills no number. Filling only keeps a member within its limit on ranges, and the operator has no such limit.

## Test

[`daily_keys_logbook_is_forbidden_after_a_recovery.py`](../../../check/cases/daily_keys_logbook_is_forbidden_after_a_recovery.py). The same condition in Rust has no test.

## Cost

Each of the operator's lost refusals stays a gap, as in 0.2.0.

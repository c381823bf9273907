# Invalid names of a Python logbook used up a member's ranges

**Status:** fixed.

## How it showed

An independent test of the clients found that each malformed payment left a gap in the logbook's numbers for good. At the member's limit on ranges, its sound payments stalled.

## Cause

The logbook numbered a payment before anything had looked at it.

## Fix

A [malformed payment](one-long-reference-fails-a-batch-of-names.md) takes no number. A gap that 0.2.0 left is filled when its name is sent with a sound operation.

## Test

[`invalid_names_use_up_a_members_ranges.py`](../../../check/cases/invalid_names_use_up_a_members_ranges.py) fails on 0.2.0, and holds now.

## Cost

There is none beyond that check.

# More split amounts paid their first part

**Status:** partly fixed. In a row with no surplus cell, `1,250` before an empty reference or id is read as 1 with the reference or id 250.

## How it showed

An independent test of the fixes to files found it. Without quotation marks, `1,002,150.00` paid 1.00 and `12,50` paid 12.00.

## Cause

The [guard](split-amount.md) knew only a next cell of the form `150.00`.

## Fix

It follows further groups of three digits, passes over a unit, and refuses a `name` that is a short number.

## What was tried or ruled out

Refusing a short number as a reference would stop ordinary files.

## Test

[`split_amount_without_a_point_pays_its_first_part`](../../../check/cases/split_amount_without_a_point_pays_its_first_part.py).
[`split_amount_passes_for_a_reference`](../../../check/cases/split_amount_passes_for_a_reference.py) shows what is left, and is expected to fail.

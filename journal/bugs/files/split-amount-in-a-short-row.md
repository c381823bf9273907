# More split amounts paid their first part

**Status:** fixed. [CSV now states its total, and no title is interpreted](../../decisions/totals-of-files.md).

## How it showed

An independent test of the fixes to files found it. Without quotation marks, `1,002,150.00` paid 1.00 and `12,50` paid 12.00.

## Cause

The [guard](split-amount.md) knew only a next cell of the form `150.00`.

## Fix

It follows further groups of three digits, passes over a unit, and refuses a `name` that is a short number.
Three digits after a short whole amount refuse the file too, unless another row shows that the column holds numbers or that thousands stay in one cell, or `--total` agrees. So a sound file in which every such row is doubtful needs its decimals or a total.

## What was tried or ruled out

Refusing every short number as a reference would stop ordinary files, such as those whose ids are counted off.

## Test

[`split_amount_without_a_point_pays_its_first_part`](../../../check/cases/split_amount_without_a_point_pays_its_first_part.py) and [`split_amount_passes_for_a_reference`](../../../check/cases/split_amount_passes_for_a_reference.py).

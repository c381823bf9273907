# A stray quotation mark dropped a row

**Status:** fixed.

## How it showed

An independent test of payment files found it. A name without its closing mark made its row part of the next row's first cell.

## Cause

The check looked only at the later lines of a cell, each alone.

## Fix

A cell with a line break is refused if, as a whole, it has a digit and enough delimiters for a row. So is an address of several lines with that many commas.

## Test

[`stray_quotation_mark_drops_a_row`](../../../check/cases/stray_quotation_mark_drops_a_row.py).

# A business unit in a title refused a file

**Status:** open.

The fix below was undone. An independent test showed that it paid `2,150.00/month` as 2.00, and a file under `Unit: Thousand Kronor` in plain euros. A refusal is the lesser harm.

## How it showed

An independent test of the fixes to files found it. Files that 0.2.0 reads were refused for titles such as `Unit: Thousand Oaks`, and for the reference `123.45/AB` after a whole amount.

## Cause

Any word after `unit` counted as a unit, and any letters after a number as a currency.

## Fix

Two capitalised words that end the line after `unit` are a name, unless the first is a plural or the second a currency or a measure. `cents as decimals` names no unit. A number that a stroke or a hyphen joins to letters is a reference, unless they are as long as a currency's code.

## What was tried or ruled out

Counting `unit` only before a single word would let `Unit: thousands of euros` pass.

## Test

[`business_unit_in_a_title_refuses_a_file`](../../../check/cases/business_unit_in_a_title_refuses_a_file.py).

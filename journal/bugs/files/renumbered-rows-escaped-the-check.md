# Renumbered rows escaped the check

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. A row was put into a CSV file, and the ids were counted off again. The last row was paid again if the payees shared a bank and an amount, or if an unnamed file gained the row near its end.

## Cause

The check saw only the ledger's accounts, and its sample left out the last rows.

## Fix

A row behind a settlement account is compared by its claim too. The sample includes the rows below the last sampled one that was paid. So a second run of an unnamed file looks up as much as a 32nd of its rows and their claims. That cost was not measured.

## What was tried or ruled out

Refusing a file for any conflict beside an unused id would stop lists in which one row was corrected and another added.

## Test

[`renumbered_rows_still_pay_again`](../../../check/cases/renumbered_rows_still_pay_again.py).

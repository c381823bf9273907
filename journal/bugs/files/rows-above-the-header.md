# Rows above the header were dropped

**Status:** fixed.

## How it showed

An independent test of payment files found it. A payroll that was sorted with its header paid two of its five rows, with exit code 0.

## Cause

A line counted as a row only if two cells began with a digit, which an IBAN does not.

## Fix

IBANs and amounts with units count as values, and a second header is refused. A title with two such cells is refused too.

## Test

[`payroll_rows_above_the_header_are_dropped`](../../../check/cases/payroll_rows_above_the_header_are_dropped.py) and `a_title_is_passed_over_only_if_it_changes_nothing`.

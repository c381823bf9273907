# Renumbered rows were paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the fixes to files found it. A row was inserted and the ids were counted off again, so the last row moved to an unused id.

## Cause

Unused ids were sent beside those in conflict.

## Fix

No row is sent if one with an unused id is what a conflicting id has paid. Every row is looked up if the file does not begin with its claimed version, or if a sample has a conflict.

## What was tried or ruled out

Refusing a file for any conflict would hold back sound rows that 0.2.0 pays.

## Test

[`renumbered_rows_are_paid_again`](../../../check/cases/renumbered_rows_are_paid_again.py).

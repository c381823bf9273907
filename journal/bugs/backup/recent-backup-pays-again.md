# Restoring a recent backup let an id be paid twice

**Status:** fixed.

## How it showed

An independent test of the operator's tools restored a `--recent` backup. A payment and a funding that it held were both paid again.

## Cause

The restore raised the floor in silence, and [an id below the floor counted as new](../retention/bare-id-paid-again.md).

## Fix

Such an id is now too old. A restore that shortens the history demands `--shorten-history`, since it can end payments without `since`.

A script that restores a recent backup needs the flag.

## Test

[`recent_backup_lets_an_id_be_paid_twice`](../../../check/cases/recent_backup_lets_an_id_be_paid_twice.py).

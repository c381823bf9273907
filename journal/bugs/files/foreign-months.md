# An id with a month in another language was paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the clients found it. `MAI-27` was saved as `Mai 27`, under the same `--message-id`.

## Cause

Only English months were known, so the id counted as plain.

## Fix

Such a row [claims its id](respelt-ids.md) under the month's number.

## What was tried or ruled out

Refusing equal rows under new ids would cover every language, but would stop a payroll that keeps its name and gets new ids each month.

## Test

[`id_with_a_foreign_month_is_paid_again`](../../../check/cases/id_with_a_foreign_month_is_paid_again.py).

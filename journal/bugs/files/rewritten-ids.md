# Ids that a spreadsheet rewrote were paid again

**Status:** fixed.

## How it showed

An independent test of payment files found it. `000123` came back as `123`, and a long id as `2.02701E+14`.

## Cause

Any text was an id.

## Fix

The exponent form is refused. With `--message-id`, the [claim](../../decisions/claims-of-files.md) refuses changed numeric ids. Besides, 32 rows and one of each width are sought with every number of leading zeros. That takes some 600 searches. Without `--message-id` it is a sample, which relies on a spreadsheet changing the whole column.

## What was tried or ruled out

Demanding `--message-id` beside numeric ids would stop ordinary files, and would not recognise what 0.2.0 paid.

## Test

[`ids_that_a_spreadsheet_rewrote_are_paid_again`](../../../check/cases/ids_that_a_spreadsheet_rewrote_are_paid_again.py) and [`files_of_the_previous_release_are_paid_once`](../../../check/cases/files_of_the_previous_release_are_paid_once.py).

# Ids that were saved as dates, or in another encoding, were paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the fixes to files found it. `JAN-27` came back as `Jan-27`, `2027.10` as `2027.1`, and `Müller-2027-01` in four other encodings.

## Cause

Any id with a letter counted as stable, so its claim allowed a change. Without a claim, only leading zeros were sought.

## Fix

Ids that are not ASCII, or that could be a date, a time, a number or a truth value, are not stable. A sample is also sought with trailing zeros, as an ISO date and with any sixteenth digit. A row whose own id is recorded is no longer taken for another.

## What was tried or ruled out

Demanding `--message-id` would stop files that 0.2.0 pays.

## Test

[`ids_that_a_spreadsheet_takes_for_dates_are_paid_again`](../../../check/cases/ids_that_a_spreadsheet_takes_for_dates_are_paid_again.py) and [`accented_id_in_another_encoding_is_paid_again`](../../../check/cases/accented_id_in_another_encoding_is_paid_again.py).
[`unnamed_file_with_rewritten_ids_is_paid_again`](../../../check/cases/unnamed_file_with_rewritten_ids_is_paid_again.py) showed what was left, and holds since [a later fix](respelt-ids.md).

# K17: A corrected file was paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md). A new name, and a sender that still runs 0.2.0, are stated limits.

## How it showed

It was a known issue, and an independent test reproduced it. A corrected reference or account made a new payment. Past retention, so did a repeated `--late`, or the `--created` that the refusal printed.

## Cause

The ledger knew rows, and not files.

## Fix

The [claim](../../decisions/claims-of-files.md) refuses a changed file. A late run uses up a sequence number, which outlasts retention. No error prints a date that passes. Each late file takes one range for ever.

A file of 0.2.0 has no claim, so the [rule](../../decisions/admission-of-files.md) makes the id of each recent debit again from the file's message id. A match that no row repeats refuses the file.

## What was tried or ruled out

A lasting number for every file would stop a member after 4,096 files, so only late runs take one. A new message id cannot be told from next month's equal payroll.
It was wrongly thought that an edit of a file of 0.2.0 could not be told from its unpaid rest.

The second case first held by accident, because the ledger's table still had the id. It now sends 10,000 other ids first.

## Test

[`corrected_file_is_paid_again`](../../../check/cases/corrected_file_is_paid_again.py) and [`late_file_is_paid_again_past_retention`](../../../check/cases/late_file_is_paid_again_past_retention.py).
For files of 0.2.0, [`corrected_file_of_the_previous_release_is_paid_again`](../../../check/cases/corrected_file_of_the_previous_release_is_paid_again.py) and [`file_in_another_form_is_refused`](../../../check/cases/file_in_another_form_is_refused.py).
[`lost_block_stops_an_accounts_files`](../../../check/cases/lost_block_stops_an_accounts_files.py) shows that a statement with a hole stops no file.

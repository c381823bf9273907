# A file with no name was paid again once its ids were respelt

**Status:** fixed, for ids that this release has sent, unless saving turns a whole word into question marks.

## How it showed

An independent test of the fixes to files found it. CSV without `--message-id` was saved again, so that `JAN-27` became `Jan-27`, or `Müller-1` changed its encoding.

## Cause

Such a file had no name to claim.

## Fix

Up to 32 rows with such ids claim their spelling. The claim's name holds the parties, the amount and what no saving changes of the id. Another spelling refuses the file. That costs a search and a request for each.

Up to 64 ids outside ASCII are also sought as twelve code pages of other alphabets would have garbled them, and with that undone. Each takes up to 24 searches.

## What was tried or ruled out

Seeking each id in every encoding cannot undo a `?`. Dropping every letter outside ASCII would make one id of `май-1` and `март-1`, and refuse next month's payroll.

## Test

[`unnamed_file_with_rewritten_ids_is_paid_again`](../../../check/cases/unnamed_file_with_rewritten_ids_is_paid_again.py) and [`file_in_another_form_is_refused`](../../../check/cases/file_in_another_form_is_refused.py).
`unnamed_file_with_cyrillic_ids_is_paid_again.py` shows another alphabet.
This shows what is left, and is expected to fail:
[`respelt_file_of_the_previous_release_is_paid_again.py`](../../../check/cases/respelt_file_of_the_previous_release_is_paid_again.py).

## What a test of the fix found

A Cyrillic letter in cp866 is a no-break space in Windows-1252, so `12а` passed for the paid `12`. Such a reading now counts only if the amounts are equal: `id_with_a_cyrillic_suffix_is_refused.py`.
Not seeking it at all was tried first, and paid a row twice: `dos_file_with_a_cyrillic_suffix_is_paid_again.py`.

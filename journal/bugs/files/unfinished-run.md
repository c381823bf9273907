# K18: An edited file beside an unfinished run paid a row twice

**Status:** fixed.

## How it showed

It was a known issue, and an independent test reproduced it. Rows of 10, 20 and 30, and then of 10 and 30, paid 30 twice.

## Cause

No read shows a payment that is under way.

## Fix

The [claim](../../decisions/claims-of-files.md) is recorded before any row is sent, so the edited file is refused. It costs one more commit.

## Test

[`edited_file_beside_an_unfinished_run_pays_a_row_twice`](../../../check/cases/edited_file_beside_an_unfinished_run_pays_a_row_twice.py).

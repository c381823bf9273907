# A renumbered list beside an unfinished run pays a row twice

**Status:** open.

## How it showed

An independent test of the clients delayed the rows of a CSV file whose ids are row numbers, and sent an edited copy under the same message id.

## Cause

A claim allows any edit of a list with plain ids. Only lookups find a row that has moved, and they cannot see rows on their way.

## Fix

None has been tried. A closing claim could show that the first run has ended.

## Test

`check/cases/renumbered_list_beside_a_slow_run_pays_a_row_twice.py` is expected to fail.

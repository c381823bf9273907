# A renumbered list beside an unfinished run pays a row twice

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the clients delayed the rows of a CSV file whose ids are row numbers, and sent an edited copy under the same message id.

## Cause

A claim allows any edit of a list with plain ids. Only lookups find a row that has moved, and they cannot see rows on their way.

## Fix

A run that has an answer for every row of the claimed version makes a closing claim. Until then, a copy with unpaid rows is refused unless it begins with that version.

## What was tried or ruled out

A claim for every version would guard the later ones. But a sender that keeps one name would then have a chain that is read in full at each run, and whose first link passes retention. That was not built.

## Test

`check/cases/renumbered_list_beside_a_slow_run_pays_a_row_twice.py`.
`unnamed_list_beside_a_slow_run_pays_a_row_twice.py` shows what is left, and is expected to fail.

## Cost

A named list takes one more commit and three searches. A run that crashed looks like one that hangs, so a list that is edited or sorted after a crash needs a new `--message-id`. That changes none of its ids.

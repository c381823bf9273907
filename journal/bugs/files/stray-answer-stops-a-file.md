# One stray answer stopped a file of answers

**Status:** fixed.

## How it showed

An independent test of the fixes broke the connection during a pacs.002 of 80,000 rows, of which 80 named no offer.

## Cause

Those 80 now ended as unknown, which the command took for overload.

## Fix

That ending counts as the row's own answer.

## Test

`check/cases/one_stray_answer_stops_a_file_of_answers.py`.

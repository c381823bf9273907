# Three kinds of copy were paid, although the files showed what they were

**Status:** fixed.

## How it showed

An independent test of the clients tried to refute the stated limits on repeated payments, and refuted three parts of them.

| The copy | What gave it away |
|---|---|
| A pain.001 with one UETR came again at once under a new `MsgId`. Its other rows were paid twice. | That UETR was recorded, and the other rows were equal. |
| A pain.001 came again after 21 hours. | It had the same day of execution, so it was not the next payroll. |
| A pacs.008 came again past retention, with a new `CreDtTm`. | Its day of settlement had ended before the retained history begins. |

## Cause

[The claim of a file's rows](../../decisions/copies-of-files.md) was made only if no row had an id, and always lapsed after 20 hours. Only `CreDtTm` was compared with the floor.

## Fix

One claim covers the rows that have no ids, and another all rows, since a second test paid a copy in which one row had gained a UETR. A new file with such rows is also a copy if any of its other rows is recorded.
A file that states a day of execution claims its rows for good, unless that day was over when the file was made. Some programs write one fixed date for "at once".
A message counts as no newer than the end of its `IntrBkSttlmDt` in the westernmost zone.

## Test

`copy_with_one_id_pays_its_other_rows_again.py`, `copy_that_gains_one_id_is_paid_again.py`, `copy_with_its_old_execution_date_is_paid_the_next_day.py` and `message_with_a_forgotten_settlement_date_is_paid_again.py`.

## Cost

A new pain.001 with rows that lack ids takes one more read, and a file that mixes both kinds of row up to 130 more and another trip. A message whose day of settlement is past retention needs `--late`.

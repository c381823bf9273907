# Review: payment files, live feeds and the filters of payment ids

## Found

The first five were reproduced on `kestrel dev --signed`. The others were found by reading.

| Finding | Now |
|---|---|
| A row inserted among rows with the same accounts and reference shifted the last onto an unused id, and it was paid twice. | A second run goes one rank at a time, and a conflict ends its series. That covers 16 ranks, at a round trip each. Refusing such files would have turned away a salary with a bonus. |
| All customers behind one settlement account counted as one payee. The second half of a split payroll was reported as settled, and not paid. | The id comes from the file's name for the payee. |
| A stray quotation mark in `name` swallowed the rows below it, with exit code 0. | Refused, in every table. |
| CSV that was cut inside an amount paid 7.00 for 75.50. | Refused if the last row has no line break, and lacks cells or has fewer decimals than all others. Other cuts need `--total`. |
| A pacs.002 that rejected an offer was reported as settled, and as ACSC. | It is reported as rejected. The guide's example tests it. |
| A file whose first run was past retention was paid again. | Refused by its `CreDtTm` or its time of saving. A fresh copy of CSV escapes this, and so does a floor that rises during the run. |
| An account number under a national sort code was taken for the ledger's, unless the directory listed that account. | Refused. |
| A `TxId` or `RtrId` of NOTPROVIDED was one id for all messages. | It counts as absent. |
| A batch that was ordered again for a return's evidence had a weight of one. | It keeps its weight. Its second ordering is still not charged to the member. |

`the_ids_that_are_made_never_change` now expects the payee's IBAN where it expected the account. It is as strict, and no release made the old ids.

## What held

- On real processes: two runs at once paid 5,000 rows once. A camt.053 of 5,001 entries added up. Formulas, markup and control characters stayed text.
- By reading only: a height leaves the filters' coverage no later than its filter is freed, and uncovered heights above `since` are read from the disk.
- By reading only: a feed's cursor moves only over what it has read, revocation is checked after each wait, and columns go only to readers that ask for them.

## Not examined

Clients of the previous release against the feeds, the grouping of a block by member, and the changed tests of the feeds.

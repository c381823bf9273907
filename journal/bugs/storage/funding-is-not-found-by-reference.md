# A search by reference said that a settled funding did not exist

**Status:** fixed. The indexes of 0.2.0 are [made again](../../decisions/end-of-rules-2.md#the-old-indexes).

## How it showed

An independent test of the rules found that an issue and a withdrawal were found by their ids, while a search by their references answered that there was no such payment.

## Cause

The index and the search took references only from transfers, and a funding has none.

## Fix

Both take a funding's reference too. The index keeps its format, and to 0.2.0 the new rows are matches that come to nothing.

An index that 0.2.0 sealed lacks those rows, and nothing in it says which release wrote it. But every issue and every settled withdrawal mentions the operator, and 0.2.0 cannot have indexed a block of rules 3. So searches by reference read the operator's blocks from before rules 3, once in the life of a process, and keep the missing rows in memory. No file changes, so a rollback is not affected.

Three other ways were considered:

- A new kind of head, which 0.2.0 could not read after a rollback.
- A marking row in the table of ids, which changes the files that the golden test holds to 0.2.0's bytes.
- A new file that lists the complete indexes, with all others made again in the background. It would also find refused withdrawals, but it rereads the whole history, and searches cannot be answered meanwhile.

A refused withdrawal mentions only its sender. Reading that member's old blocks as well would mean nearly the whole history after each start, with no search by reference answered meanwhile.

## Test

[`funding_is_not_found_by_its_reference.py`](../../../check/cases/funding_is_not_found_by_its_reference.py) fails on 0.2.0, and holds now. [`funding_that_the_previous_release_indexed_is_not_found.py`](../../../check/cases/funding_that_the_previous_release_indexed_is_not_found.py) does the same for an index that 0.2.0 sealed.

## Cost

Each funding with a reference has one more row in the index. One from before rules 3 also has a row in memory once a search has passed it.

After each start, the first searches by reference are slower. A search that has read 256 MiB of those blocks answers `history_missing`, and the next one goes on from there. This was not measured on a long history.

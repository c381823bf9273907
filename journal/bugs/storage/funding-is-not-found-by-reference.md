# A search by reference said that a settled funding did not exist

**Status:** partly fixed. A funding in an index that 0.2.0 sealed is still not found by its reference.

## How it showed

An independent test of the rules found that an issue and a withdrawal were found by their ids, while a search by their references answered that there was no such payment.

## Cause

The index and the search took references only from transfers, and a funding has none.

## Fix

Both take a funding's reference too. The index keeps its format, and to 0.2.0 the new rows are matches that come to nothing.

An index that 0.2.0 sealed lacks those rows, and nothing in it says which release wrote it. Three ways were considered, and none was built:

- A new kind of head, which 0.2.0 could not read after a rollback.
- A marking row in the table of ids, which changes the files that the golden test holds to 0.2.0's bytes.
- A new file that lists the complete indexes, with all others made again in the background. This one looks right.

## Test

[`funding_is_not_found_by_its_reference.py`](../../../check/cases/funding_is_not_found_by_its_reference.py) fails on 0.2.0, and holds now. [`funding_that_the_previous_release_indexed_is_not_found.py`](../../../check/cases/funding_that_the_previous_release_indexed_is_not_found.py) shows what is left.

## Cost

Each funding with a reference has one more row in the index.

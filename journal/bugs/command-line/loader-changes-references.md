# The loader's table has other references than the ledger

**Status:** fixed.

## How it showed

Two independent tests found it, with the scripts `warehouse_holds_other_references_than_the_ledger` and `reference_stops_the_loader_of_a_database_that_is_not_utf8`.
A phone number gains an apostrophe, and a backslash is doubled. In a LATIN1 database, `Zoë` becomes `ZoÃ«`. In EUC_JP, one member's `€` stops the loader at every start.

## Cause

`deploy/export/load_postgres.py` loads the CSV that is disarmed for spreadsheets, and states no encoding.

## Fix

The loader undoes the disarming, except for a NUL, which PostgreSQL's text cannot hold. It states UTF-8, and refuses a database that could not hold every reference, before it has made the table.

A true reference can have a line break, and psql ends the data at a line of `\.` even within CSV's quotation marks. A member could then have had the rest run as commands. So the loader now uses COPY's text format, in which no cell has a line break.

**Cost:** rows that an earlier loader stored keep their old form until the table is loaded again, and a database in another encoding must be made anew.

## Test

[`check/export/test_references.py`](../../../check/export/test_references.py) holds. It also loads a thousand references that are drawn from every character that the export escapes.

# The loader's table has other references than the ledger

**Status:** open.

## How it showed

Two independent tests found it, with the scripts `warehouse_holds_other_references_than_the_ledger` and `reference_stops_the_loader_of_a_database_that_is_not_utf8`.
A phone number gains an apostrophe, and a backslash is doubled. In a LATIN1 database, `Zoë` becomes `ZoÃ«`. In EUC_JP, one member's `€` stops the loader at every start.

## Cause

`deploy/export/load_postgres.py` loads the CSV that is disarmed for spreadsheets, and states no encoding.

## Fix

None yet. It should undo the disarming except for a NUL, state UTF-8, and refuse a database in another encoding.

## Test

[`check/export/test_references.py`](../../../check/export/test_references.py) is expected to fail.

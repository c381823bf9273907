# C1: A logbook that was made after a loss left no mark, so the old file paid a name again

**Status:** fixed.

## How it showed

A restore went back to before a logbook's claim. A standby that had no copy made a new file under the same client number, which the ledger no longer knew, and paid an invoice.
Past retention the old file opened, and paid that invoice again. This was run with the Rust client on three real replicas, and with the Python client on the stand-in ledger.

## Cause

A file sends no mark in the timeline in which it was made. So the ledger's marks still have the old file's sum, and its stars count.

## Fix

A file now sends a mark in its home too. Only the first timeline of a cluster that was never restored needs none, since no loss comes before it. The cost is that every logbook in a recovered or restored cluster takes three ranges, where a new one took two.

## Test

`test_past_retention_a_file_that_a_new_one_replaced_pays_nothing_twice`, and `without_its_history_a_logbook_that_a_new_file_replaced_is_refused` in `crates/cli/tests/backup.rs`. The Python tests are in `clients/python/tests/test_marks.py`.

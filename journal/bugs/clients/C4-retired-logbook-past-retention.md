# C4: Past retention, a retired logbook looked up every binding and erased its stars

**Status:** fixed.

## How it showed

A retired Rust logbook of 100 groups was opened past retention on three real replicas. That took 283 ms in place of 53, and left none of its 100 stars. On the stand-in ledger, the Python client made one
linearizable read for each group. After a recovery had lost the retirement, it refused the file for good.

## Cause

With a retired client number, an opening goes on to the next lower binding after `TooOld`. It ends with no group bound, and so takes back every star.

## Fix

Both logbooks stop at the first group that has a star and is too old, and take back no star while the client number is retired. If the retirement is lost, the next opening judges the stars by the marks, as it would for a file that was idle.

## Test

`test_past_retention_a_retired_logbook_opens_with_a_few_reads` and `test_past_retention_a_logbook_opens_after_its_retirement_is_lost`. The Python tests are in `clients/python/tests/test_marks.py`.
For Rust, `without_its_history_a_retired_logbook_opens_with_a_few_reads_and_keeps_its_stars` in `crates/cli/tests/backup.rs`.

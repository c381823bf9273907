# A claim of rows that is past retention refuses a new file

**Status:** fixed. No release had it.

**Found by:** CI.

**How it shows:** A new file with `--again` was called too old if another file had had the same rows that day, and the floor had since passed that one.

**Cause:** The new file claims its rows too, so that its own copies are noticed. The ledger remembered the earlier claim's id but not its block, and the answer *too old* was taken for the file's own.

**Fix:** A file that need not be new goes on without that claim, since the earlier one still guards the rows.

**Test:** `a_file_whose_first_run_is_past_retention_is_not_paid_again`

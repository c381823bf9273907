# C5: An honest logbook was refused after a mark that was never recorded

## How it showed

After a recovery, an opening timed out on its mark, as it does at the limit on ranges. After a second recovery the file, whose last binding was past retention, was refused for good. This was run on the stand-in ledger.

## Cause

The stamp already counts the first mark, and can only be ahead of the ledger by the mark of the present timeline.

## Fix

Not yet fixed. The stamp could keep its earlier sum too, until the mark is recorded and before any new star is written.

## Test

Expected to fail: `test_past_retention_a_sole_holder_goes_on_if_its_mark_was_never_sent`. The Python tests are in `clients/python/tests/test_marks.py`.

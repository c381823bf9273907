# C6: A closed logbook sent a mark, and so shut its own file out

**Status:** fixed.

## How it showed

A known name was submitted to a closed Python logbook after a recovery. The file, whose last binding was past retention, was then refused for good. This was run on the stand-in ledger.
By reading, a `Named` that outlives its Rust logbook does the same.

## Cause

The stamp is not written to a closed file, but the mark is still sent.

## Fix

A logbook that cannot write its stamp now fails before it sends the mark, and must be opened again. For Rust, the test is `a_closed_file_fails_before_a_mark_is_sent_that_its_stamp_would_lack`.

## Test

`test_a_call_on_a_closed_logbook_does_not_shut_its_file_out`. The Python tests are in `clients/python/tests/test_marks.py`.

# C6: A closed logbook sent a mark, and so shut its own file out

## How it showed

A known name was submitted to a closed Python logbook after a recovery. The file, whose last binding was past retention, was then refused for good. This was run on the stand-in ledger.
By reading, a `Named` that outlives its Rust logbook does the same.

## Cause

The stamp is not written to a closed file, but the mark is still sent.

## Fix

Not yet fixed. A logbook that cannot write its stamp could fail before it sends the mark.

## Test

Expected to fail: `test_a_call_on_a_closed_logbook_does_not_shut_its_file_out`. The Python tests are in `clients/python/tests/test_marks.py`.

# C5: An honest logbook was refused after a mark that was never recorded

**Status:** fixed.

## How it showed

After a recovery, an opening timed out on its mark, as it does at the limit on ranges. After a second recovery the file, whose last binding was past retention, was refused for good. This was run on the stand-in ledger.

## Cause

The stamp already counted the first mark, and could only be ahead of the ledger by the mark of the present timeline.

## Fix

The stamp now holds two sums, with and without the mark that is about to be sent. The stars count if the ledger has either, since they were all checked before that mark.
A later star was not, and a ledger without the mark may have a copy's binding in its place. So the earlier sum is dropped, and that is synced, before a new star is written.
For the same reason no star is written while the client number is retired, when the ledger shows no marks. That also closes an older hole: on the stand-in ledger,
such a star let a copy pay a name again after an older backup was restored.

The cost is one more field in the heading, and one more synced write after each recovery or restore. The format is still version 4, which no release has had.
An honest logbook is [still refused](W3-two-holders.md#a-copy-that-was-idle-until-past-retention) past retention if it went on after its mark, and a second loss then took that mark.

## Test

`test_past_retention_a_sole_holder_goes_on_if_its_mark_was_never_sent` and `test_a_star_from_after_a_mark_does_not_count_in_a_ledger_without_it` in `clients/python/tests/test_marks.py`.
For Rust, on three real replicas, `without_its_history_a_sole_logbook_goes_on_if_its_mark_was_never_recorded`, `a_logbooks_star_from_after_a_mark_does_not_count_in_a_ledger_without_it`
and `a_logbook_writes_no_star_while_its_client_number_is_retired` in `crates/cli/tests/backup.rs`.

The [review's](../../reviews/review-of-the-marks.md) random histories were run again with the Python client. 80,000 with two or three copies gave no double payment and no false "settled".
30,000 of them could also restore a backup from before an earlier loss. With the earlier sum never dropped, 6 of those paid twice.
Of 20,000 with one file, crashes and retention, 1,028 end in a refusal, where 1,604 did. The shortest that remain are the one above, and a crash just before a star.

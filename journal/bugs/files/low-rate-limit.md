# A file never finished under a low limit on the rate

**Status:** fixed.

## How it showed

An independent test of the clients and files sent a file at 20 transfers a second. Each run paid or repeated its first 1,024 rows, and gave up.

## Cause

A batch is admitted on credit, and that debt outlasted the deadline. A run gave up after one deadline without an answer.

## Fix

While it is held back, a run waits for twice the time that a full batch takes at its rate.

Under a limit on history, each run still spent the refill on repeats. So a file of more than one batch now looks up its rows and their claims, and sends only those that it does not find.

## Test

`check/cases/file_never_finishes_under_a_low_rate_limit.py`.
[`file_above_the_burst_of_history_never_finishes.py`](../../../check/cases/file_above_the_burst_of_history_never_finishes.py) shows the limit on history.

## Cost

Such a run ends later if the cluster is really overloaded. A long file takes 32 more searches, and its second run reads the feed, or searches for each row if the feed is too slow.

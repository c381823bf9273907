# A file never finished under a low limit on the rate

**Status:** fixed for the rate. A file that exceeds its member's limit on history still spends each refill on repeats.

## How it showed

An independent test of the clients and files sent a file at 20 transfers a second. Each run paid or repeated its first 1,024 rows, and gave up.

## Cause

A batch is admitted on credit, and that debt outlasted the deadline. A run gave up after one deadline without an answer.

## Fix

While it is held back, a run waits for twice the time that a full batch takes at its rate.

## Test

`check/cases/file_never_finishes_under_a_low_rate_limit.py`.
[`file_above_the_burst_of_history_never_finishes.py`](../../../check/cases/file_above_the_burst_of_history_never_finishes.py) shows what is left, and is expected to fail.

## Cost

Such a run ends later if the cluster is really overloaded.

# A large file was never paid over a thin line

**Status:** fixed.

## How it showed

A check of release 0.4.0 sent files over a line of 256 kbit/s. With the default deadline a run seldom paid any row.

## Cause

A run began with up to 32,768 requests, each with a deadline of 10 s from then. One full batch with details took 19 s, and the window shrank only after something had been answered.

## Fix

A run begins with 16 KiB, and sizes each round to take about a second. It doubles the round while the rate still rises, so a slow ledger is not taken for a thin line. From 2 MiB on there are no rounds.
Taking the first round's time for the line's latency was considered, and would have made the second round eight times too large on a thin line.

## Cost

A file of over 16 KiB takes two more trips at a latency of 10 ms, and three at 150 ms, by the unit test's arithmetic. A connector learns the line once.

## Test

[`thin_line_carries_no_file_in_the_default_deadline`](../../../check/cases/thin_line_carries_no_file_in_the_default_deadline.py).

# A large file never finished under a rate limit

**Status:** fixed.

## How it showed

An independent test of payment files found it. After ten runs, about half of 80,000 rows were paid.

## Cause

32,768 rows shared one deadline, the first timeout ended the run, and the next run spent the rate on repeats.

## Fix

A run goes on with a smaller window for as long as rows are answered. That file took one run of 61 s. A cluster that fails during a run now costs two deadlines.

## Test

[`large_file_never_finishes_under_a_rate_limit`](../../../check/cases/large_file_never_finishes_under_a_rate_limit.py).

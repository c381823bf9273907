# T4, T5 and T6: tests that fail on a starved machine

## How it showed

The audit saw the `uneven_retention` tests fail once in seven runs (T4), two of the `attacks` once in six on two cores (T5), and
`a_members_reads_take_little_of_the_execution_thread` once, with 0.215 cores against a limit of 0.2 (T6).

T4 has recurred in two runs at a load average of about 300 on 32 cores. The `uneven_retention` tests and the `churn` test waited 120 s for answers while they filled a segment of history,
and most said that no replica was serving. The same tests passed once the load had fallen. T6 has measured at most 0.127 since.

## Cause

It is not established. Under starvation the replicas may be keeping themselves busy with elections and resends, as in [H7](bug-H7-full-links.md). T5 has not been looked into.

## Fix

None yet. No limit, time or load was changed.

## Cost

None.

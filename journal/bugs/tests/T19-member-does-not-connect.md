# T19: a benchmark's member was not ready in 120 s

**Status:** open.

## How it showed

`a_members_reads_take_little_of_the_execution_thread` failed once with "member 60 could not connect", before its attack, on a heavily loaded machine. Three more runs passed.
Neither the client's troubles nor the replicas' logs were kept. Its 900 members connect 300 at a time, and the first timeout ends the run, so any number of them may have been waiting.

## Cause

Starvation is likely, and is not proved. Reading the client's route, driver and link showed no state that lacks a timer. The failing binary was then run three times.

| Conditions | Result |
|---|---|
| All replicas paused before the first member connects | The same error, for member 1. So members 1 to 59 probably did connect in the failing run. |
| One core, shared with 10 busy loops | All connected, in about 25 s. |
| One core, shared with 40 busy loops for 150 s | The last connected only after the loops had ended, but none waited 120 s. The cluster reached term 24, and a replica kept closing 4 to 13 connections a second as `no_key_in_time`. |

A connection has 10 s to show its key, and hundreds of handshakes share a thread. So a starved replica throws away handshakes that it has paid for, much as in [T5](T5-newcomers-on-starved-cores.md).

We later tried to begin new handshakes one at a time, even while the budget has no debt, so that their 10 s would start later. On one core with 15 busy loops, 900 members connected in 64 s with that and in 55 s without.
Neither run logged `no_key_in_time`, so they showed no gain, and the change was not kept.

## Fix

None. No limit, time or load was changed. The error now gives the client's troubles and the ends of the replicas' logs.

## Test

`it_settles_once_one_replica_serves_whatever_went_wrong_before` puts a new route through random faults and stalls of its own process. It passed on 5,000 seeds, of which it keeps 200, and it fails if a survey is left unfinished.
It does not cover the driver or the sockets.

Its first form demanded a settled route exactly 5 s after the last fault, and 13 of 3,000 seeds failed that. A route is unsettled again while it warms a spare. And a stall can pass for a replica's only round trip,
which is then added to the silence that this replica is allowed. The slowest of those routes settled after 18 s. Calls do not wait for that.

# Members return again and again to a sick gateway

**Status:** fixed.

## How it showed

A run on separate machines found it. With 3.8 of one gateway's 8 cores stolen, its 1,429 members moved 4,305 times in 30 s, and waited up to 2 s. In another run they waited 9.6 s.

## Cause

By our reading of the code there were three causes.

- A lagging gateway said that it was slow only while it held batches. Its members left, so it said a second later that it was well, and they returned.
- It said so only if most peers lagged by under 12 ms, which busy machines do not. It then went on until it stopped serving, half a second behind.
- It went by its executor's wait, which shows nothing of blocks that are held up before they reach the executor.

## Fix

It goes by how long a certified block stays unfinal there, and stays slow for longer after each relapse. See [the decision](../../decisions/sick-gateways.md).

## Test

`a_gateway_that_lags_the_majority_says_that_it_is_slow_but_later_if_the_cluster_is_overloaded`, `a_gateway_stays_slow_for_longer_after_each_relapse_but_not_past_an_overload` and `nobody_waits_600_ms_for_an_executor_that_falls_ever_further_behind`.

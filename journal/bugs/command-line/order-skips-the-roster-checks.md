# `order submit` dropped a live voter, and left absent ones out unasked

**Status:** fixed.

## How it showed

An independent test of the core approved a replacement and submitted it later. In one run the dead voter was back, and was shut out with the last copy of the closing block. In another three voters were paused, and one more crash stalled six connected replicas.

## Cause

`order submit` had its own, shorter list of checks, and excused every absent voter.

## Fix

Both commands call `Plan::await_safe`, which works from the two rosters alone, and both take the same options. A voter that the command has heard must then be silent for two seconds, so that the polling does not take a short gap for its death.

## Test

[`order_drops_a_live_voter_with_the_last_blocks.py`](../../../check/cases/order_drops_a_live_voter_with_the_last_blocks.py) and [`order_leaves_absent_voters_out_unasked.py`](../../../check/cases/order_leaves_absent_voters_out_unasked.py) hold now.

## Cost

`--without` must be repeated when the order is submitted. Dropping a voter that has only just stopped takes two seconds longer. A voter that returns between the last check and the closing block is still dropped.

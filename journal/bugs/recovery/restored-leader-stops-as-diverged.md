# A leader that was restored by a moment stopped as diverged

**Status:** fixed.

## How it showed

In seed 247 of the family `restored-memory`, a leader loses 11 ms, which no heartbeat shows. It cuts rivals of the blocks that it has forgotten, gets their certificate, and stops for good, as if it had miscomputed.

## Fix

A replica that diverges in blocks of its own still stops at once. But it [fetches the certified blocks](../../../crates/replica/src/replica/divergence.rs) before it tells its host why.
If their bytes differ from its own, it gives those up and restarts untrusted. If they are equal, or no peer sends them within two seconds, it has diverged.

Restarting at once would have needed no fetch, since a start doubts its own blocks. But a leader that miscomputes would then lose its boot marker and run again, before anybody had looked at it.

## Test

`a_leader_that_cuts_rivals_after_losing_a_moment_restarts_and_one_that_miscomputes_stays_down`.

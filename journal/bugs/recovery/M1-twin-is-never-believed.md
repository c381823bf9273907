# M1: A replica that had moved was never believed while its old process ran

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-last-repairs.md) moved a replica, and started it on its old host too. The peers might never believe the new process, so that replica did not serve. With replicas in memory, whose timers do not drift, this happened at 19 of 36 phases of the heartbeats.

## Cause

A peer challenged only the first unknown process that spoke after its own heartbeat. Since the fix for [Q1](Q1-stray-process-ends-recovery-rounds.md), the new process no longer answered a challenge that was meant for the other.

## Fix

A peer challenges each process that differs from the last one that it challenged.

## Test

`a_process_that_nobody_dials_does_not_keep_its_twin_from_being_believed` in `crates/replica/src/recovery/tests/twins.rs`.

# T17: a test cut off a replica that no longer led

**Status:** fixed.

## How it showed

On a starved machine, `a_wrong_guess_is_never_shown_and_is_undone` waited two minutes for a replica to speculate, and failed.

## Cause

The test was wrong. It finds the leader, cuts it off with two followers, and sends it a transfer that the three must then execute and undo. But a leader may hand over at any time.
The logs show that this one handed the lead to a replica on the other side, at about the time of the cut. The three were then in a later term with no leader, and rightly executed nothing.
With a handover forced just before the cut, the test fails in the same way.

## Fix

The test begins again with a new cluster if the replica's own status shows that the lead moved: it did not lead before the cut, or its term has risen since. It fails if that happens in five clusters.
A leader that steps down because it is cut off stays in its term, so one that fails to speculate still fails the test. The reads that must not show the guess are checked in every cluster, and the test passes only once one cluster has met every assertion.

The other tests that call `leader_first` do not need the lead to stay in order to pass. All thirteen passed with the leader in the fourth place of the list, and in the last.

## Test

The test itself, in `crates/lab/tests/promises/speculation.rs`. It passed 20 runs of 20 on a crowded machine. With a handover forced in the first cluster it passed in the second, and with one forced in each it failed.
It fails with `speculative-read.patch` and with `rollback-keeps-numbers.patch`, both in `check/planted`.

## Cost

Each new beginning takes a few seconds.

## Review

A review found the old test wrong and the new one [as strict](../../reviews/changed-tests/since-47b0503.md#later). A leader raises its own term in the step in which it hands over, so the cut cannot hide a handover from the test.
The test passed 8 runs of 8. It failed with each of the two planted bugs, and with `tuning.pipeline = "ordered"`, under which nobody speculates. In none of those did a new cluster save it.

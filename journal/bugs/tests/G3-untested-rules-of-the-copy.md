# G3: No test noticed three bugs that were planted in the copy of a log

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-the-election.md) of the fix for [H4](../consensus/H4-no-leader-with-one-link-down.md) planted a bug that the model finds: a candidate copies another log than the one that was voted for. The replica's tests and the simulator's `star` seeds passed.
They also passed when votes of different terms were counted together, and when a piece was taken twice. The code itself had none of these bugs.

## Cause

The simulator seldom copies a log: 6 times in CI's 120 `star` seeds, and never in the first 200 ordinary ones. It cuts its star only once its other faults have ended.

## Fix

Each of the three rules now has a direct test, which fails with its bug planted.

## Test

`late_votes_for_one_log_do_not_let_the_hub_copy_another`, `votes_of_different_terms_do_not_add_up_to_a_copy` and `pieces_that_arrive_twice_are_taken_once`, in `crates/replica/src/recovery/tests/star/delays.rs`.

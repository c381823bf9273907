# L4: Clocks that were ahead for some seconds deleted the history

## How it showed

A majority of the clocks was a year ahead for a few seconds. Every replica deleted a history that was a minute old under `retention_days = 30`. The ledger's time then
stood still, so no hold would have expired for a year.

## Cause

Where the wall clocks contradicted the time that a replica had carried forward, the clocks won at once. Retention counted ages from the newest block's time.

## Fix

- A step of the wall clocks is believed only once it has lasted for as long as it is large, or for a day. Until then the replicas go on by their monotonic clocks, so
  the holds that exist keep their lifetimes, which slewing would have shortened. With three wrong clocks at most there is no contradiction, and nothing has changed.
  A replica whose own time is in doubt still follows at once: one that was suspended, or whose time lies before the last block.
- Retention has a clock of its own, which is kept in the file `history-clock`. It goes on only while the replica runs, at twice the rate of the monotonic clock at most, and never passes the wall clock.
  That guards the history even if the ledger's time does jump. A replica without that file takes a peer's clock, or else begins at its oldest block.
  At first the clock began anew at each start, from the last block's time, so a second start with wrong clocks still deleted.

## Test

In `crates/replica/src/ledger_time/tests.rs`: `clocks_that_are_all_wrong_for_a_while_move_neither_the_time_nor_a_hold`. In `crates/node/tests/workers`: all of `ages::`,
`a_rebuilt_replica_takes_the_retention_clock_of_its_peers` and
`a_ledger_whose_time_is_ahead_of_the_clock_ages_no_history_at_a_start_or_later`.

## Cost

If all replicas started with clocks that were behind, the ledger's time follows their correction only after as long as they were off, a day at most, or after a
restart of all. A replica whose clock is behind, or that was down, keeps more history than its setting for a while.
So does a restored cluster, by up to a half. Setting the clocks ahead no longer makes retention delete, and a life of under a minute may not count. There is one more small file,
written once a minute, and archive workers have two more kinds of message.

## Review

All replicas started with clocks 20 s behind, which were then set right. A hold that was made during the wait expired 20 s early, when the step was believed. Now a hold counts from the
later of the two times (`a_hold_that_is_made_after_the_clocks_were_set_right_outlasts_the_step`). The price is that one which is made while most clocks are ahead lasts longer by their
error, unless its member releases it. So an error of over a day is not counted for its first ten minutes. If such a step was a correction, a hold of about a day that was made in those
minutes can still expire early.

## Still open

If a majority starts at the same time with clocks that are ahead, or the cluster has one replica, nothing tells the step from a long blackout. The ledger's time then jumps, and
holds stop expiring until the true time has caught up.
`a_start_of_all_with_clocks_that_are_ahead_does_not_move_the_time` shows the jump, and is expected to fail.

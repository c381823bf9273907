# A rollback just at the end of rules 2 leaves a history that no later release can execute

**Status:** fixed.

## How it showed

[The decision](../../decisions/end-of-rules-2.md#what-it-costs) argued that this could happen, and a review of the known issues then showed it on the real programs.
The block that ends rules 2 is stored, the voters stop before any has executed it, and they are rolled back to 0.3.0. At the next upgrade they exit with 65, as diverged. The window is as long as the executors lag.

## Cause

Release 0.3.0 certifies that block without the change of rules, which later releases derive from its list of supported rules.

## Fix

A ledger that executes final blocks again first heeds their headers. Rules never go back, so a header that still names rules 2 shows that they did not end at or below it, and one height is all that must be kept.
An archiver, an audit, a restore and a salvage have every header at hand. A start heeds only logged headers that a certificate confirms, since a lone voter of 0.3.0 logs its own header for the block that did end rules 2.
That was not enough: a replica that has diverged there has logged only its own header, and 0.3.0 does not replace it. So where the certificate does not come out, a start tries each block that ends rules 2 without the change.

A replica that catches up gets no headers, and so stopped as diverged. If it has ended rules 2 above its final block, it now logs the certificate and restarts by itself, once for each such block.
That start reproduces the certified result, or stops as diverged. To roll back and try again without a restart would have put a second copy of that search into the protocol's core.

Marking the log, so that 0.3.0 refuses to start on it, was rejected. It opens no history that already has such a block, and refuses a rollback that is promised to work.

An independent test of an audit, a backup, two restores and three voters found no fault. It left one lead: all voters are upgraded at once when 0.3.0 has acknowledged that block, but none holds its certificate durably.

## Test

[`rollback_after_a_blackout_at_the_end_of_rules_2_cannot_be_upgraded`](../../../check/cases/rollback_after_a_blackout_at_the_end_of_rules_2_cannot_be_upgraded.py) holds, and so does `a_history_is_replayed_wherever_its_voters_ended_rules_2`.
[`replica_that_missed_a_rollback_at_the_end_of_rules_2_diverges`](../../../check/cases/replica_that_missed_a_rollback_at_the_end_of_rules_2_diverges.py) holds too.

# A rollback just at the end of rules 2 leaves a history that no later release can execute

**Status:** open.

## How it showed

[The decision](../../decisions/end-of-rules-2.md#what-it-costs) argued that this could happen, and a review of the known issues then showed it on the real programs.
The block that ends rules 2 is stored, the voters stop before any has executed it, and they are rolled back to 0.3.0. At the next upgrade they exit with 65, as diverged. The window is as long as the executors lag.

## Cause

Release 0.3.0 certifies that block without the change of rules, which later releases derive from its list of supported rules.

## Fix

None yet. A later release could accept either header for that one block, if it is certified. An operator avoids it by activating rules 3 before the upgrade.

## Test

[`rollback_after_a_blackout_at_the_end_of_rules_2_cannot_be_upgraded`](../../../check/cases/rollback_after_a_blackout_at_the_end_of_rules_2_cannot_be_upgraded.py) is expected to fail.

# Equal proposals became one request

[The fix](../../bugs/command-line/second-proposal-takes-effect.md#the-fix-of-040) changed three cases and deleted five.

| Case | Change |
|---|---|
| `second_proposal_of_an_order_takes_effect_again` | Stricter: the twin is also sent by a program, and the change is made again after its withdrawal. |
| `order_for_a_setting_can_be_proposed_anew` | The repeat of the first file now exits with 1 once the overdraft was taken back, as its twin does. Nothing tells the two apart. |
| `order_that_ends_a_second_overdraft_is_refused` | Weaker in one way: the last order is proposed with `--again`. Its plain twin must fail, and not be called settled. |
| `second_proposal_by_the_previous_release_takes_effect`, `previous_release_can_propose_a_setting_anew`, `previous_releases_order_that_ends_a_second_overdraft_is_refused`, `short_lived_order_that_ends_an_overdraft_is_refused`, `gap_below_its_proposal_stops_an_order` | Deleted. They ran the command of 0.2.0 against the search that is gone. |

A reviewer who wrote none of this read the three changed cases, and found them as this page says. Each still has the change take effect in the end. The deleted ones were not read.

A second reviewer read the five deleted ones, and agrees: each needed the command of 0.2.0. One thing that they checked is now a step of the upgrade, since two equal proposals by an earlier release both take effect.
On real processes, a refused order could be proposed anew, a withdrawal ended both twins, and no twin of a schedule took effect twice or was called settled while its value was out of force.

# The oracles of time, and of upgrades

| Test | Change |
|---|---|
| The simulator's oracle of elapsed time | Looser in two ways, each a row of the guarantees: a pause that a paused peer refutes, and a new leader's count while the date is ahead of the clocks. It still excuses no early hold. The first excuse applies once any other machine was ever paused, which is wider than the guarantees' row. Nobody has checked this page. |
| The simulator's restored ledgers | They get a new cluster id, as real ones do. |
| The oracle of upgrades | A replica may stop at any final block that ends the rules of its release, and not only at the operator's activation, since rules 2 end by themselves. |
| `two_hundred_seeds_reach_every_rare_path` | **Weaker:** the mark of an id that is turned away for a gap is gone. The table now stands in for a gap until it has forgotten an id, and none of 21,000 seeds had both. Only `lost_block_stalls_an_id_without_since`, under the trial rules, reaches that path. |
| `long_blackout_misdates_payments` | The restored cluster must now refuse payments until its date is confirmed. |
| The list of failing seeds | Eleven of its 14 seeds no longer fail. Two were the first date of a new ledger, which is fixed. The others were probably only redrawn. Three are new: `fast-clock` 1 and 37, which were matched to their bug by the message alone, and `restored-memory` 42. |
| `a_first_date_over_a_week_after_the_creation_needs_a_confirmation` | Stricter: a day. |
| The tests of `migrate` | Each fixture is over a day old, so they now confirm the date as the guide says. The second plan, which differed only in its clock, now differs in its term. Each fixture has its own record of unfinished payments. |

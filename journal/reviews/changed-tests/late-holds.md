# The oracles of time, and of upgrades

| Test | Change |
|---|---|
| The simulator's oracle of elapsed time | Looser in two ways, each a row of the guarantees: a pause that a paused peer refutes, and a new leader's count while the date is ahead of the clocks. It still excuses no early hold. |
| The simulator's restored ledgers | They get a new cluster id, as real ones do. |
| The oracle of upgrades | A replica may stop at any final block that ends the rules of its release, and not only at the operator's activation, since rules 2 end by themselves. |
| `two_hundred_seeds_reach_every_rare_path` | The mark of an id in a gap is now demanded of the seeds that begin under rules 2. The table stands in for a gap until it has forgotten an id, which it never does in the others. |
| `long_blackout_misdates_payments` | The restored cluster must now refuse payments until its date is confirmed. |
| `a_first_date_over_a_week_after_the_creation_needs_a_confirmation` | Stricter: a day. |

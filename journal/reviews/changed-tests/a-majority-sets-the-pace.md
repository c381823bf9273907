# Tests changed when a majority came to set the pace

These unit tests of the flow controller pinned rules that [were replaced](../../decisions/majority-pace.md). A second reader wrote this page from the changes, and ran none of them. No timed scenario had its limit, load or seed changed.

| Old test | New test | Verdict |
|---|---|---|
| `a_straggler_is_waited_for_if_it_keeps_up_or_is_where_the_load_enters` | `a_straggler_is_waited_for_only_if_it_is_the_spare_or_as_fast_as_the_majority`, and two more | They demand exact rates as before, in ten cases for five. **The leader now waits from 200 ms of lag, and not from 40,** and no longer for a lone replica with 80 to 90% of the pace. Slowing all seven for those was the fault. A flood's source is waited for sooner |
| `short_blocks_do_not_make_a_straggler_of_a_replica_that_waited_for_a_core` | Deleted | The threshold no longer depends on a block's length, and the row for 199 ms covers its 30. Its demand to wait at 40 ms went with that rule |
| `an_executor_that_waits_for_cores_holds_more_blocks_but_not_of_a_flood` | `a_broad_load_gets_larger_blocks_and_a_deeper_pipeline_and_a_flood_does_not` | A flood keeps its three quanta, and its blocks' size is now pinned too. **A broad load gets seven,** where it got three on idle cores and five on busy ones |
| Three tests of the window and the order of service | The same | Only names and arguments changed |

Seven planted bugs in `check/planted/flow` follow the code that moved, and each takes out the same rule.

# Tests that changed with the fixes for fast and corrected clocks

**Status:** current.

**Summary:** Five expected failures now pass, and the simulator's oracle has a margin that only a new family of seeds uses. A second reader found them as strict, but the new family loose: it has no upgrades and few other faults.

| Test | Change | Why it is as strict |
|---|---|---|
| `a_leader_that_caught_up_while_the_date_was_ahead_counts_all_its_time`, the two seeds of `a_block_after_a_long_pause`, and `a_machine_that_restarts_during_a_pause_has_a_running_clock` | They are no longer expected to fail. | Their bodies and seeds are the same. |
| The test in which a block from clocks that were all ahead stalled the ledger | It now demands that the block is accepted, also after ten minutes. | A second test restarts the followers first, and keeps every old assertion about the stall and the runbook. |
| The oracle of time | In `fast-clock` seeds, either time may be 2 s ahead over any run of blocks, and the faulty leader may count too little. | The margin is zero in every other seed, where each comparison is the old one. |
| The simulated raw clock | A start ends a pause of the machine. | No process runs on a machine that is paused. The draws are the same. |

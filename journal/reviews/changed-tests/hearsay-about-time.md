# Two tests that told a leader of an hour which no clock showed

**Status:** checked, in [the review of the verifier and block times](../review-of-the-verifier-and-times.md).

**Summary:** Both altered a message to claim an hour while all clocks agreed that none had passed, and demanded that the leader believe it. That is now a refused lie, so their clocks no longer contradict it.

Both are in `crates/replica/src/recovery/tests/elapsed.rs`. The altered messages are the same.

| Test | Change |
|---|---|
| `a_leader_counts_the_time_for_which_a_peer_has_held_the_last_block` | The wall clocks are an hour past the ledger's date. It looks at the first block with times and not at the last, since the hour is counted only once. |
| `a_batch_is_dated_no_earlier_than_its_gateway_took_it` | The three wall clocks are ten minutes apart, so none agree. None is near the hour either, so only the gateway's message can bring it. |

`a_followers_reports_move_an_honest_leaders_times_by_seconds_at_most`, in `lies.rs`, now covers the old set-up, and demands the opposite.

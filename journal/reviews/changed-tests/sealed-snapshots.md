# Tests changed for sealed snapshots

**Status:** checked, in [the review of seals](../review-of-seals.md).

A peer now takes only a snapshot whose seal is certified, and loads it from its own disk.

| Test | Change | Why it is as strict |
|---|---|---|
| The chain of `node/tests/workers/rig.rs` | Every tenth block, which had a snapshot already, also begins a seal. | The tests of fetching and of the floor keep their assertions. `seals.rs` covers chains with few seals or none. |
| `layers::assert_no_file_is_shared_or_left_over` | The files of the sealed snapshot are expected too. | The count is still exact, and the two newest snapshots still may share nothing. |
| `tails::after_a_fetch` | It writes the snapshot at 30 directly. | It copied one file from a replica, where that snapshot is now a layer on an earlier one. No assertion changed. |
| `no_checkpoints_pile_up_behind_a_stalled_snapshot_worker` | It counts only the jobs that hold a checkpoint. | Proofs of seals now take the same queue, and hold no state. |
| `a_pull_waits_longer_after_a_large_answer_was_slow_but_not_after_a_small_one` | It moved to `catch_up/pulls.rs`. | The times are the same, and it also demands that a slow link gets one request at a time. |
| The simulator's rule that a replica stops only for a reason | One more reason: execution cannot load a fetched snapshot, and the simulator has damaged that disk under that process. | **This is weaker.** The state used to be built in memory, so such damage was found only at the next start. The replica must still come back, and every other check applies. |

## The reviewer's verdict

The changes to `layers`, `tails` and the test of pulls are as strict. Two others are not.

- **The rig's chain has only sealed snapshots,** while most of a large ledger's are not sealed. So nothing tested any longer that those do not pile up.
  `only_one_sealed_checkpoint_waits_behind_one_that_is_not_sealed` now does. The bound has risen from one checkpoint to two.
- **The simulator's new reason to stop** is weaker, and is accepted. It covers only `InvalidData` on the execution thread, after damage under that very process.

After that review, `the_memory_advised_for_an_account_keeps_a_replica_under_its_limit` was changed by someone who did not write the sizing guide. It demanded room for two states.
A replica no longer holds two, so it demands 1.2 times one, which is the new target. The guide's advice meets that with no margin.

The fuzzer's backup ended before any seal of its newest snapshot, which `audit` now refuses. It leaves that snapshot out, so it has one file fewer to damage.
The recording should ask for a last seal instead. Nobody else has checked this change.

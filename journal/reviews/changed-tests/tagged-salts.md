# Tests that changed when salts began to name their leader

**Status:** a second reader found these as strict, with two remarks. The restored-leader seeds show little now that they have moved. And the test behind `leader-keeps-its-blocks` builds its tagged blocks by hand, so it would pass if the leader stopped tagging them, or gave none up.

**Summary:** Other salts give other hashes, which move every seed. Two expected failures that rested on one seed each are now scripted.

[The fix for rival blocks](../../bugs/recovery/restored-leader-keeps-rivals.md) fixes neither of these, but their seeds stopped failing:

- `a_wrong_result_during_a_partial_partition_does_not_stall_the_ledger` ran seed 2192803. It now builds that partition among seven replicas, with the same limit of 15 s, and first shows that it passes without the wrong result.
- `a_restored_machine_does_not_count_as_current` ran `restored-memory` seed 1005770. It now restores a signer by 100 ms, and leaves it with the three that missed the block.

The seeds of `a_restored_leader_does_not_diverge` and `a_restored_leader_that_restarts_gives_up_its_rival_blocks` must now pass, and so must 1007247.

The simulator called off every restore if a peer had rebooted since the snapshot. It now goes on if the machine has a generation counter. It still calls off the other such restores, and a leader's shortest ones,
since [no protocol survives those](../../bugs/recovery/restores-that-no-peer-can-tell.md). Each kind has a scripted test that is expected to fail.

The planted bug `leader-keeps-its-blocks` moved with its code, and is caught by a scripted test instead of by seeds.

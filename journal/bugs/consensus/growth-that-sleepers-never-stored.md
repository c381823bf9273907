# A growth was called healthy although two earlier voters had never stored it

**Status:** fixed, except for disks that stop in the moment of the change. The command then fails, and the status is degraded.

An independent test of the core found this. Five voters grew to seven, and the change released two that had been paused a moment before. `kestrel status` said "healthy", and that the two could be erased.
After a power cut the other three started on old disks. The five served as the first epoch, and acknowledged a payment that was lost.

[The count of voters that are awake](growth-releases-sleepers.md) is made once, from heartbeats that may be a moment old. Nothing checked that those voters ever stored the change, and no check beforehand can.

The cluster is now degraded, and no released voter is erasable, until as many of each earlier epoch's voters have reported its closing block as final, or one of them is dropped.
That block becomes final only once its handover is synced. Each replica remembers the last height that a peer reported, so a released voter may be switched off once it is erasable.

A growth that is still degraded for this reason can be undone as before, and the status says so.

A later test hung the two disks before the change, and `roster change` still succeeded. The command and `order submit` now have a block made, and send nothing until enough of the voters have synced it.
Afterwards `roster change` asks the new voters which heights the earlier ones have reported, and succeeds only once enough have reached the closing block. That costs a growth about a second.
A first version went by `durable` alone, and let the growth begin: that height also counts blocks which a majority has made final. It now looks at the age of the oldest unsynced write too.

What is left is a disk that stops between the check and the closing block, or a program that sends `set_roster` itself. Members are served in the new epoch meanwhile.
Making the closing block wait for four votes of five would close that gap, but two crashes would then stall the ledger with no way back, since the block may be final elsewhere.
Refusing members until the proof comes would not close it: the old five would still acknowledge payments, which the handover voids when they hear of it.
`growth_is_undone_if_disks_hang_at_its_closing_block.py` shows the gap, and is expected to fail.
Replicas of 0.2.0 report neither figure. With only those, the first check passes any voter that answers, and [a released voter is asked itself](../command-line/proof-of-a-growth.md).

The tests are `growth_succeeds_although_disks_hang_at_its_closing_block.py`, `degraded_growth_is_still_undone_by_three_old_disks.py`, `growth_just_after_two_voters_pause_is_undone_by_three_old_disks.py` and `a_growth_is_healthy_only_once_enough_earlier_voters_have_stored_it`.
A first script hung the two voters' disks instead. It held in one run without the fix, and so was not kept.

# A growth was called healthy although two earlier voters had never stored it

**Status:** fixed. Under rules 4 [a growth is announced first](../../decisions/announced-growth.md), which replaces the waits and the reports below.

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
`growth_is_undone_if_disks_hang_at_its_closing_block.py` shows the gap, and is expected to fail.
Replicas of 0.2.0 report neither figure. With only those, the first check passes any voter that answers, and [a released voter is asked itself](../command-line/proof-of-a-growth.md).

The tests are `growth_succeeds_although_disks_hang_at_its_closing_block.py`, `degraded_growth_is_still_undone_by_three_old_disks.py`, `growth_just_after_two_voters_pause_is_undone_by_three_old_disks.py` and `a_growth_is_healthy_only_once_enough_earlier_voters_have_stored_it`.
A first script hung the two voters' disks instead. It held in one run without the fix, and so was not kept.

## Two attempts in the protocol

Each was built and run on real processes, with a copy of that script which accepts a stall after the change, and on 100 seeds of the simulator's family `epochs`. Those builds also had [the wait after a start](../upgrades/observers-that-lack-the-rules.md), which by itself stalled no seed.

| | The new voters sign nothing until four of the old five have stored the handover | The closing block needs four votes of five |
|---|---|---|
| While the two disks hang | Nothing settles, although all seven new voters are sound. | Nothing settles, although three of the five are sound. |
| After three disks go back | The old five still acknowledge a payment. When all start again, the three exit as diverged. | The old five go on, and nothing is lost. |
| Seeds | Healed majorities make no progress for 15 s in at least two. | The same in two. |

The first is no fix, because the handover exists and the old epoch can still go on beside it.

The second closes the gap, but breaks the promise that a minority may crash. From three voters to five, one crash at the closing block would stop the ledger.
No leader can take that block back, since it may be final elsewhere, and dropping the dead voter takes a block too. A voter of 0.2.0 would still make a certificate of three votes.
A replica also cannot tell from votes that a block closes the epoch, so it had to execute every block before it made a certificate. That changed the runs of clusters that never grow.

No rule about the closing block alone gives both safety and progress. If three votes suffice, the five disks after the fault are just those of a blackout before any growth was sent, after which the five must serve.
What could give both is an earlier step that can be withdrawn: four of the five store that a growth is intended, and a roll call that finds this note waits for the newcomers too.
That needs a new command, a new record and a new model of recovery, and has not been attempted.

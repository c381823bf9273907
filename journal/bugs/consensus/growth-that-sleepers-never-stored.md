# A growth was called healthy although two earlier voters had never stored it

**Status:** fixed.

An independent test of the core found this. Five voters grew to seven, and the change released two that had been paused a moment before. `kestrel status` said "healthy", and that the two could be erased.
After a power cut the other three started on old disks. The five served as the first epoch, and acknowledged a payment that was lost.

[The count of voters that are awake](growth-releases-sleepers.md) is made once, from heartbeats that may be a moment old. Nothing checked that those voters ever stored the change, and no check beforehand can.

The cluster is now degraded, and no released voter is erasable, until as many of each earlier epoch's voters have reported its closing block as final, or one of them is dropped.
That block becomes final only once its handover is synced. Each replica remembers the last height that a peer reported, so a released voter may be switched off once it is erasable.

A growth that is still degraded for this reason can be undone as before, and the status says so. The cost is that the memory does not outlast a process. If every voter restarts while the released ones are off
and still listed, the cluster is degraded until one of those is started or dropped.

The tests are `growth_just_after_two_voters_pause_is_undone_by_three_old_disks.py` and `a_growth_is_healthy_only_once_enough_earlier_voters_have_stored_it`.
A first script hung the two voters' disks instead. It held in one run without the fix, and so was not kept.

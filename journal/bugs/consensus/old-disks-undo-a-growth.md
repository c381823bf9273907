# After a growth, a minority of old disks forked the ledger

**Status:** fixed.

## How it showed

An independent test of the core grew three voters to seven, and started the founders on copies of their disks from before that. They showed an old balance, and acknowledged a payment that was then lost. After a growth from one voter to three, one old disk was enough.

## Cause

A minority of the new voters could be all of the old ones. Those see an ordinary blackout of their epoch, so no replica can detect it.

## Fix

`ClusterKeys::check_change` refuses a change that newly keeps all the voters of any earlier epoch as a minority. The operator releases one of them in the same change, and drops it later.
`kestrel status` is degraded until then, and says the same of a cluster that grew under 0.2.0. A voter that sleeps through a growth is as good as an old disk, so a growth that keeps every voter needs as many of them ready as the new majority counts.

The [gateway](../server/raw-roster-is-unchecked.md) and the [clients](../clients/ended-epoch-is-used.md) have their own checks.

## Test

[`three_old_disks_undo_a_growth_and_fork_the_ledger.py`](../../../check/cases/three_old_disks_undo_a_growth_and_fork_the_ledger.py) and [`one_old_disk_forks_a_cluster_that_grew_from_one.py`](../../../check/cases/one_old_disk_forks_a_cluster_that_grew_from_one.py) hold now. Both were [adapted](../../reviews/changed-tests/safe-growth.md). `growth.rs` has a table of histories.

## Cost

A growth from three voters to seven, or from one to three, takes one more replica. A dropped replica must be erased, since its old disk would complete the old epoch again.

## Wrong guesses

Growing in steps does not help, since the founders remain. Nor does rotating their keys, which lie on the same disks.

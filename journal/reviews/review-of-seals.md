# A review of seals, balance proofs and coming back

It read the keyed sums and their seals, balance proofs through the log, and all that believes a snapshot: a fetch, a start, a backup, an audit, a restore and the archive.
It found no loss, divergence or wrong balance.

## What broke

| Finding | Fix | Test |
|---|---|---|
| A replica with a full disk takes no blocks while the others serve. So it got no new seal, deleted nothing above its last, and never came back. | A start on a full disk deletes up to the newest snapshot, sealed or not. | `a_floor_frees_one_full_disk_while_the_others_go_on`, `a_full_disk_is_freed_without_a_new_seal` |
| A backup and a floor each ask for a seal, and so make every replica write a snapshot. On a full disk that stopped the replica, and the floor asked again after each start. These are the runbook's steps for full disks. | On a nearly full disk, a snapshot that does not fit is given up. The replica asks for no seal for a minute. | `a_seal_whose_snapshot_does_not_fit_stops_no_replica_and_is_asked_for_again_later` |
| An audit from the genesis was content with any seal. So it called a backup sound that ends before the seal of its newest snapshot, which `restore` refuses. | The seal must cover the newest snapshot. | `a_backup_that_is_forged_under_the_same_sums_is_neither_sound_nor_restored` |
| That audit did not look at a later snapshot's `earlier_seal`, on which `restore` would fail. | It compares that digest with its own. | `a_snapshot_with_a_false_digest_of_a_pending_seal_is_refused` |

## What is left

- A replica that has freed its full disk in that way cannot bring back a peer until it has a new seal. [Known issues](../../docs/known-issues.md#side-effects) says so.
- `recover` may take a survivor's snapshot without a seal, and believes its `earlier_seal` as it does its rows.

## What held

- Sweeps that race rollbacks and reloads: `sweeps_that_race_rollbacks_give_the_seals_of_a_ledger_that_undoes_nothing`.
- Three real replicas with a million accounts: a backup of a new ledger, and of a restored one that was still closed; killing all of them during a backup and just after a floor; `salvage`;
  an emptied disk; and `recover` from one disk without its file `seal`.
- A proof for a client that prefers observers. Another member's account and one that does not exist get the same error.
- By reading only: the order of writes when a fetched snapshot is installed, and the freshness of proofs.

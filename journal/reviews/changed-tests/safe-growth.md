# Tests that changed with the checks of a change of the voters

**Status:** checked by a second reading.

**Summary:** Five tests made a change that is now refused. Each does as the refusal says, and keeps its faults and its checks.

| Test | Change | Why |
|---|---|---|
| `three_old_disks_undo_a_growth_and_fork_the_ledger` | If the growth is refused, it replaces one founder too. The founders that still vote go back to their old disks | The refusal is the fix. A build that accepts the growth runs the old steps |
| `one_old_disk_forks_a_cluster_that_grew_from_one` | Likewise. The disks are copied after the admission and before the promotion. The voter with the lowest id goes back six times | The only founder is dropped, so a newcomer has the only old disk. On 0.2.0 it is still the founder that goes back |
| `a_cluster_grows_from_three_to_seven_and_shrinks_again_under_load` | It expects the refusal, from the command and from a gateway, and replaces replica 0. It still kills three of seven | The founders would be a minority |
| `backups_and_archives_are_audited_and_restored_with_the_founding_profile` | The restored cluster of one grows in the same way | The same |
| `snapshot_crosses_an_epoch` | It gives `--without 5,6` to `order submit` too | An order no longer excuses absent voters unasked |

## The second reading

A second reading made two cases strict again.

- `three_old_disks_undo_a_growth_and_fork_the_ledger` took only two disks back after a safe growth, although three may go back. A newcomer's disk from before its promotion is now the third.
- `copying_history_on_a_thin_link_stalls_a_majority` was unchanged, but held in six runs of six on a build without its own fix. `roster change --drop` now reads from each new voter before it returns,
  so the crash came too late. The case now goes on as soon as the profile shows the change, which is when the command used to return. It then failed on that build, and holds with the fix.

Both cases of old disks show their bugs on 0.2.0. Neither starts the dropped founder on its old disk: the fix relies on that disk being erased. The other three tests are as strict.

# A sixth review of recovery

**Summary:** Files of a later timeline that was given up still spread, and the runbook for a restore has gaps.

It attacked `Timeline::inherited_max`, and then `backup`, `restore` and `audit`. Each finding has a failing test in `changed_mind.rs` or
`restore_mishaps.rs`, in `crates/cli/tests/operating`.

| Finding | It needs | Cause | Test |
|---|---|---|---|
| **A left-out snapshot still replaces the whole cluster's ledger.** Settled payments vanish, abandoned ones return, and no backup can be taken | A recovery, going back to the lost disks when they turn up, and a file of the abandoned disk put back | `excludes` knows only earlier terms. The abandoned timeline is the later one, and the second recovery even picks the same first term. Peers install a snapshot by its height | `a_snapshot_of_a_later_timeline_…`, which is a race and failed 8 runs of 10 |
| **A restore can leave the ledger with no operator, for good** | A restore, and the operator's key replaced since the backup | Only the revoked key works. No guide says to keep that, or to back up after replacing it | `an_operator_whose_key_was_replaced_…` |
| **A suspended member pays after a restore** | A restore, and a suspension since the backup | Step 4 omits suspensions, which `recover` lists | `a_member_that_was_suspended_…` |
| `restore` silently drops history that it was given | A restore that names an older `--recent` backup or increment beside a whole one | Backups are sorted by their ends, and the first of them sets the first height, which is not printed | `naming_an_older_backup_too_…` |
| A restored cluster serves without its history, and ignores it when it is copied again | A restore, and a first start of every replica before `restored-history-*` has arrived | Nothing says that a history is expected, and none is adopted once there is a log | `a_restored_cluster_does_not_serve_without_…` |
| An honest disk exits with 78, and `recover` then lacks a replica. Renaming the directory is the way out, but the error advises that only if the others settle | An interrupted recovery, the lost disks found, and a crash within one sync of the second order | The history takes blocks above the first order's `inherited_max` before the log has the second timeline | `a_survivor_that_is_killed_during_a_second_run_…` |
| A backup that is killed while it is verified keeps its manifest, and the next increment follows it | One interruption. It does harm only if the copy was unsound too | The manifest is written before the verification | `a_backup_that_is_interrupted_…` |

All seven are fixed.

| Finding | Now |
|---|---|
| The left-out snapshot, and the honest disk | [Each timeline has its own terms](../decisions/timelines.md), and is on disk before any block is taken in it |
| No operator | `restore` executes one block that gives the operator a new key and revokes the others. Advice to keep revoked keys would have made a leaked one work again |
| The suspended member | `restore` cannot know what came after the backup. It now says what to do again, as the guide does, and no member can connect before it is given the new profile |
| Dropped history | Backups are sorted by their first blocks, and may overlap. Each must pass through the ends of the others, and `restore` prints the first height |
| The missing history | The restored history lists its files. If the genesis is a restored one, a replica's first start refuses to go without any of them. Adopting it later would have had to merge two sets of files |
| The unverified backup | The manifest is written after the verification |

What held:

- `recover` ended a dispute under load at the first attempt, in five trials of five. No way was found to block it for good.
- Two restore drills in a row on the production directories, and the way back to production and its series of increments.
- Two backups at once into one directory, backups named twice or out of order, and a restore that was killed.

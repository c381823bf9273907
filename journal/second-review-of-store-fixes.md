# A second review of the fixes to retention, backups and starts

This review attacked the repairs that followed [the first](review-of-store-fixes.md), and those of Y6, Y7 and E1, at 086c38a. R1 to R8 each came with a test in
`crates/node/tests/workers` that is expected to fail. All were seen on simulated disks, and R2 on three processes too.

| | Finding | It needs | Cause | Test |
|---|---|---|---|---|
| R1, [L4](bug-L4-wrong-clocks.md) | **A rebuilt replica deletes history early, and peers that take its clock do too.** The repair of V5 caused this | Clocks that are ahead, and a retention by age. It spreads only to peers with no saved clock | Retention runs on a copied piece before the clock has begun again at it | `a_rebuilt_replica_does_not_age_a_piece_…` |
| R2, [Y6](bug-Y6-gap-that-every-peer-let-expire.md) | **Statements of blocks that are kept are called too old.** One with no start fails, and so does `kestrel feed` | An expired gap above older blocks | A page that meets the gap is dropped, and an empty one seeks its balance across the gap | `a_statement_that_runs_into_an_expired_gap_…`, `a_statement_below_an_expired_gap_…` |
| R3, Y6 | A retry is too old although a peer answers it | That peer has lost the certificate of its last blocks in the gap | Only certified blocks count as kept | `a_block_that_a_peer_keeps_without_a_certificate_…` |
| R4, L4 | Retention by age still never begins | The oldest block is lost, and restarts come within half the retention | The clock is not saved above a hole | `a_hole_at_the_oldest_block_does_not_stop_retention_across_restarts` |
| R5, [W11](bug-W11-rollback-past-a-snapshot.md) | Every other build exits with 78 | A gap, and an unrelated `unreadable-*` file | A start does not know which heights that file holds | `an_unrelated_kept_file_and_a_gap_…` |
| R6, W11 | A read error exits with 78, after which the service is not restarted | A build's first start | It counts as an unusable disk | `a_read_error_during_the_check_is_a_failure_…` |
| R7, [Y7](bug-Y7-disk-that-loses-its-timeline.md) | One bad sector stops every start | It lies in either copy of the timeline | Both must be readable | `a_bad_sector_in_one_copy_of_the_timeline_…` |
| R8, [L8](bug-L8-copies-decay-unseen.md) | **A replica still forgets its newest final blocks** | As V1, in a file that was filled downwards | The start assumes that higher blocks are written later | `a_read_error_that_passes_costs_no_block_…` |
| R9, Y6 | `kestrel status` is healthy while every whole backup fails, and the backup's advice is to wait until it is | An expired gap | Only a line in the log reports the gap | None |

The fixes for V5 and Y6 have since been undone. That ends R1, R2, R3 and R9, and R4 is part of V5.

The third copy of the timeline makes Y7 rarer, and does not fix it. A backup that ends in blocks which a recovery gave up passes an audit and a restore by itself, with no warning, even under the new profile.

## What held

- **Backups with holes.** 4,904 random sets were cut and spliced from five real backups around one recovery. None passed with a block that is not an ancestor of its last header, none of the 2,400
  honest sets was refused, and the missing heights were always exact. This ran the check that `audit` and `restore` share. Two recoveries and restored clusters were only read.
- **E1.** In 5,000 random layouts of the history, setting blocks aside neither panicked nor lost a lower block.
- **The tests.** Those of V1, V3, V5, Y6, Y7 and E1 each fail when the fix is undone.

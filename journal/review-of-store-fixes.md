# A review of the fixes to retention, backups and starts

This review attacked the latest fixes for L4, L8, L11, L13, W11 and W13, at b59ad44. V1 to V6 each came with a test that is expected to fail.

| | Finding | It needs | Cause | Seen on | Test |
|---|---|---|---|---|---|
| V1, [L8](bug-L8-copies-decay-unseen.md) | **A replica forgets its newest final blocks**, and names none as stranded. Their bytes stay in a file that nothing reads | A log that was cut short, and a read error during one start | The file is replaced before the start learns that the log went back, and blocks at the top leave no gap | A simulated disk | `a_log_that_is_cut_short_gives_up_no_block_…` |
| V2, [L13](bug-L13-one-lost-block.md) | **Payments that a recovery gave up pass an audit and a restore** | A backup from before the recovery, spliced below a hole. No key | The certificate below a hole is not checked against the timeline | Three processes | `blocks_that_a_recovery_gave_up_do_not_pass_…` |
| V3, [W11](bug-W11-rollback-past-a-snapshot.md) | A wrong verdict goes unnoticed for good | A read error during a build's first start | What cannot be read counts as gone, and the earlier state is then overwritten | A simulated disk | `a_read_error_during_the_check_…` |
| V4, W11 | A sound release exits with 65, and gets the blame | One bad copy of an old block, with a sound checksum | The check cannot tell a bad copy from a bad release | A simulated disk | `a_bad_copy_of_an_old_block_…` |
| V5, [L4](bug-L4-wrong-clocks.md) | Retention by age never begins | No replica has a retention clock, or the oldest block | The clock begins only at that block | A simulated disk | `a_hole_at_the_oldest_block_…` |
| V6, L4 | `retention_days` frees nothing on a full disk, although the runbook offers it | A recent restore, or an upgrade from a release without the clock | The clock lags by the whole history | A simulated disk | `a_retention_by_age_frees_a_full_disk_…` |
| V7, W11 | The upgrade guide spares the other replicas once one has passed, even if that one only hashed the blocks | A rebuilt replica under a retention, or one with a gap | Only a warning in its log tells the two apart | Reading | None |
| V8, L13 | Increments cannot fill a hole if one of them ends inside it | A long hole, and frequent increments | Any such end is refused, even if the next increment joins it | Reading | None |

## What held

- **W11.** On three processes, another build started after a rebuild, a recovery, a restore of a whole backup and one of a recent backup. Deleting `builds` let a replica start.
  The check took 0.32 s for 1.5 million transfers, on a tiny ledger with its files cached. At 60,000 transfers a second that is at best nine hours for each month that the last build ran.
- **L11.** In 2,800 runs with a crash, a power cut or a full disk at each point of the withholding, every true block came back. On a full disk the withholding fails until space is freed.
- **W13**, by reading. The history exceeds its limit by one segment and that segment's skip indexes at most.
- **The slewing of L4**, by reading. No hold expires early while the monotonic clocks keep their assumed rate. A leader whose monotonic clock is more than a ninth fast now carries the time ahead, which its peers used to correct.
- Tests failed when each of these was disabled: the withholding, the executing again, the guard on the size, the slewing, the retention clock's speed limit, and the replacing of a file at a start.

An upgrade across a change of rules, or on a full disk, was not tried. Nor was the fix for L13 undone.

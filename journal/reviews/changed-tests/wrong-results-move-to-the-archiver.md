# The tests of W11 and V4 move to the archiver

A replica no longer checks the history at the first start of another build. [The archiver](../../decisions/archive.md) executes every block instead. So a test that demanded
"the next release exits with 65" now demands this: the archiver names the very block, keeps it as evidence, and leaves the floor at or below it, also after a restart. `archive --once`
exits with 65, and `audit` fails at that block. That is `assert_alarm` in `crates/cli/tests/archive/alarms.rs`, where the new tests are unless the table says otherwise.

| Old test | New test | Why it is as strict |
|---|---|---|
| `a_wrong_verdict_below_the_snapshot_stops_an_earlier_and_a_later_release`, `a_wrong_verdict_of_the_first_release_is_found_from_the_genesis` | `a_wrong_verdict_is_found_from_the_genesis_and_from_the_archives_own_snapshot` | It plants the same fault, a rightly hashed `OverBound` below a snapshot, on a real replica. The archiver does not know builds apart, so earlier and later are one case. |
| `a_wrong_verdict_is_noticed_after_retention_has_taken_its_releases_first_blocks`, `…_below_every_state_that_retention_has_left`, `…_in_the_oldest_block_wherever_retention_stands` | The second half of the same test | The floor is just below the wrong block, so the replica offers no state that leads to it. |
| `a_build_that_is_new_to_a_disk_notices_a_wrong_result_far_below_its_snapshot`, `a_later_release_notices_a_wrong_result_far_below_its_snapshot` | `what_a_faulty_release_hashed_is_found_after_its_rollback` | The same patched program, the same linked transfer, and 1,500 blocks after it. |
| `a_crash_at_any_point_of_retention_hides_no_wrong_verdict`, `a_read_error_during_the_check_does_not_excuse_a_wrong_verdict` | `a_wrong_verdict_is_found_again_until_the_operator_accepts_it` | Those guarded a record that said "checked". There is none now: the test has the block stored and no alarm standing, and the next session finds it again. It does not crash at each point. |
| `the_check_goes_on_above_a_gap_and_above_a_damaged_state` | `a_snapshot_lost_everywhere_gives_way_to_the_one_before` in `scrub.rs`, `an_archive_with_a_gap_above_its_last_snapshot_does_not_pass_for_a_shorter_one` in `reading.rs` | The old check skipped what it could not reach. The archiver skips nothing. |
| `a_bad_copy_of_an_old_block_does_not_stop_an_upgrade`, an expected failure | `a_bad_copy_of_a_block_is_no_wrong_result` in `crates/archive/src/archiver/source.rs` | It passes now. |
| `check/cases/rollback_past_wrong_results.py` | The same file | The same fault. It must be found while the faulty release runs, after the rollback, and by a new archive. |

One promise is weaker on purpose: a release that is rolled back past a snapshot now serves, and only a cluster with an archiver is told.

## The check

A reviewer who did not write the change read the new tests against the list of those that have gone. They plant the same faults and demand more, namely the block, the evidence and a frozen floor. There are two exceptions.

- No test crashes the archiver at each point of an alarm. By the code, the alarm is stored before the block is, and no snapshot follows an unexecuted block, so a crash can only repeat the check.
- `a_wrong_verdict_is_noticed_on_a_rebuilt_disk` and `…_between_a_gap_and_the_next_state` have no row. The archiver does not depend on any one replica's disk, so they have nothing left to test.

# Tests changed for the one floor

Replicas no longer delete by age or size, and [one floor](../../decisions/one-floor.md) is ledger state. These tests demanded the old behaviour.

| Old test | New test | Why |
|---|---|---|
| `ages.rs`, `early_stamps.rs` and `random_ages.rs` in the node's tests, `a_ledger_whose_time_is_ahead_…`, the two `a_rebuilt_replica_…` tests of the clock, `clock_that_is_behind_erases_new_history.py`, `restore_by_a_slow_clock_erases_new_history.py` | `only_a_final_floor_deletes_blocks_whatever_the_clock_says`, `nothing_is_deleted_without_a_floor_or_above_the_snapshot`, `retention_takes_the_only_copy.py`. `wrong_clocks_erase_history.py` stays. | They read or drove the retention clock. Their promise, that no clock deletes a young block, is now that no clock deletes any. |
| The store's eight tests of retention | `floor.rs` there | The bounds on the disk are the same. `too old` is now demanded at the exact height, for every kind of read. Keeping "at least so many bytes" is the archiver's choice. |
| The five tests of I8, V6's, and `a_retention_frees_a_disk_with_no_byte_left_…` | `the_ballast_lets_a_full_disk_start_…`, `a_replica_starts_again_and_again_…`, `a_disk_with_no_byte_left_starts_and_is_freed_…` | A start frees the ballast, and deletes no history. |
| `retention_passes_four_segments_…`, `retention_deletes_nothing_from_another_…` | `the_floor_passes_segments_that_cannot_be_read`, `nothing_is_deleted_from_another_replicas_directory` | The same, with a floor. |
| `the_start_of_the_history_is_given_up_only_once_every_peer_has`, four tests of a retry from an expired gap, `a_peer_that_is_absent_keeps_what_it_last_said_…` | `the_start_of_the_history_is_given_up_for_the_floor_and_never_on_the_word_of_peers`, `a_gap_below_the_floor_is_too_old_and_does_not_count_as_missing` | No peer's word makes a block too old. For the same reason `a_peer_gives_up_nothing_for_a_hole_…` now gives up nothing in either case, and two other tests in `archive.rs` set a floor. |
| `uneven_retention.rs` | `floor.rs` in the tests of operating | A replica comes to lack blocks by losing a file. The demands on answers and backups are the same. |
| `a_retention_frees_…` in `full_disk.rs` | `a_floor_frees_…` | The volumes, the load and the killed starts are the same. Seven full disks must now refuse members before any stops. After one disk is freed, all replicas say `too old`. |
| `a_binding_that_only_some_replicas_call_too_old_…` | the same | The test deletes one replica's blocks itself. |
| `a_statement_that_ends_past_retention_…`, `hold_confirm_guesses_past_retention.py`, `gap_that_every_peer_let_expire_stays_open.py` | the same | They raise the floor. The last now holds. |
| `backup_misses_kept_history.py`, `too_old_while_those_that_keep_it_are_down.py`, `idle_logbook_stalls_while_a_keeper_is_down.py`, `one_refusal_gives_up_history_for_good.py` | the same | A lost file takes the place of one replica's retention. The last waits for an answer, since `/readyz` now waits for the history. |
| The simulator's oracle of retention, and the outside check's `is_aged` | the same | Both are exact now. No gap may stay, and `too old` needs a floor. The seeds are drawn anew, so three tests in `known_seeds.rs` no longer meet the cases that they were named for, and are deleted. |
| The tests of the check at a first start, in `builds.rs`, `fetch.rs` and `bad_release.rs` | the archiver's tests of its alarms, and `upgrade_check_fails_the_health_check.py` | The check is deleted. `a_bad_copy_of_an_old_block_does_not_stop_an_upgrade` now passes. `what_a_majority_certified_on_a_bad_release_…` loses its case in which only blocks below the snapshot differ. |
| Seven planted bugs in the retention | five in the floor and the ballast | Their code is gone. |
| `no_advice_leads_to_a_majority_of_empty_disks_…` | the same | It searches the summary and the advice, and no longer the names of fields, of which one is now `lost_blocks`. |
| `status_blames_no_disk_for_a_dispute` | the same | It passes over the new sentence on which disks may be replaced. |

Two more tests followed other changes. `a_boot_marker_names_the_boot_of_the_kernel_…` still demands the kernel's boot id, now with the generation and the inode that the marker's name has gained.
The fuzzer's seed for all balances has the cursor 0, since a made-up cursor is now invalid.

## The check

A reviewer who did not write the change listed every test that has gone since `bf15cd4`, and read the ports in the store, the node, the operating tests and the simulator's oracle.
The deleted tests of the retention clock were judged by their names, and the changed Python cases were not compared.

| Rows | As strict? |
|---|---|
| The retention clock, the peers' word, and the three seeds | Yes. No clock and no peer's history deletes anything, and the oracle no longer excuses a replica that lags. |
| The store's tests, and `uneven_retention.rs` | Yes. |
| I8 and V6 | Weaker on purpose: a start now has the ballast. `a_limit_on_size_frees_a_disk_wherever_it_filled`, in which a gap is being filled, had gone without a port or a row. It is now `a_floor_frees_a_disk_wherever_it_filled`. |
| `full_disk.rs` | Yes. The restored disk may now refuse members where it had to exit, but its payments must then settle. No test there had a floor above the snapshot, which `floor_above_the_snapshot_frees_nothing.py` adds. |
| One full disk | Weaker on purpose: it can no longer be freed while the other replicas keep the history. |

The reviewer changed one test. `what_the_replicas_call_too_old_is_in_every_copy_although_two_archivers_race` now waits until the archive holds the block that raised the floor, since a restore takes its floor from there. Its assertions are the same.

## The check of the later changes

A second reviewer, who wrote none of them, read these changes and did not run them.

| Change | As strict? |
|---|---|
| The wait in `…_although_two_archivers_race` | For the restore, yes: an archive cannot know of a floor whose block it lacks. For the copies it is a little weaker, since they are now examined after the archiver has caught up. One that raised the floor first and stored the blocks afterwards would pass. The old test could catch that only by winning a race, and `a_dead_device_holds_the_floor_…` demands that the floor waits for every copy. |
| `status_blames_no_disk_for_a_dispute` | Yes. The filter matches only the three fixed sentences on copies. Each is a paragraph of its own, and none blames a disk. |
| `a_boot_marker_names_the_boot_of_the_kernel_…` | Yes. Every name that it accepts holds the kernel's boot id. |
| The fuzzer's cursor | `the_seeds_are_answered` demands the same. The contract of 0.1.0 allowed only zero or a page's `next`, so 1 was never promised. |
| The three deleted tests of seeds | Yes. Each pinned replicas that disagreed on their retention, which they no longer decide. |
| The deleted tests of the retention clock, judged by their names | Yes, apart from the full disk above. The port runs with the clock at zero and far ahead, and rolls back a floor that is not final. |
| The deleted tests of the first start, judged by their names and by the change to `bad_release.rs` | Weaker on purpose, as [their page](wrong-results-move-to-the-archiver.md) says. Those with no port test spared blocks, waypoints and a log line, which are all gone. |

# Snapshots keep their pace

| Test | Change |
|---|---|
| `a_snapshot_is_written_without_pauses_once_the_ledger_is_far_beyond_it` | It required the burst that is [the bug](../../bugs/storage/background-writes-stall-the-log.md). What that burst protected is the length of a restart's replay. `a_snapshot_keeps_its_pace_however_far_the_ledger_is_beyond_it` has the same setting and requires a pause. `a_snapshot_that_gets_no_turn_is_written_evenly_within_its_time` bounds the time on a busy disk, and `snapshots_go_faster_only_while_the_logs_syncs_are_on_time` requires the speed on a calm one. The bound on a busy disk is now a minute, where it was 20 s or two million requests. |
| `a_file_goes_in_steps_and_a_linked_copy_stays_whole` | The steps are the same, and none may come early. They follow the budget's turns in place of a fixed 20 ms, and the last is taken out of turn on a disk that is short of room. |
| `the_default_memory_saves_most_reads` | It keeps its three rows, and has four more with spare memory. Each row now also bounds the memory. |

A second reader compared them, and ran none. The first test did require the bug, and the third is stricter than it was.

- The first is **a weaker bound on a restart's replay** while the disk is busy. A minute of the daily peak is seven million requests, and the new tests bound only the time.
- The second no longer checks that a file's last step comes in its turn on a disk that has room.

# Tests that changed with format 2

**Summary:** The golden tests of 0.1.0 moved to the frozen reader, five tests name another version, and two tests of unreleased TLS files changed.

| Old test | New test | Why |
|---|---|---|
| `a_replica_boots_on_every_disk_and_loses_nothing`, for 0.1.0 | `its_log_leads_from_its_snapshot_to_the_end_of_its_history`, `its_history_is_read_as_it_is`, `a_migration_carries_every_row_over`, and `crates/cli/tests/migrate` | A replica refuses those files on purpose, until they are migrated. The old test still runs for later releases. |
| `the_same_blocks_are_written_as_the_same_files` and `what_its_replicas_said_is_understood_and_said_alike`, for 0.1.0 | none | This build neither writes format 1 nor speaks its wire version. Both still run for later releases. |
| `vectors.rs` forges `rules` as 2 | It forges it as 1 | 2 is now the true value. |
| `endings.rs` has `rules activate 2` refused | `rules activate 3` | It is meant to name rules that no replica runs. |
| `a_tls_key_of_the_older_format_is_refused_by_name` | `a_tls_key_without_its_sealed_line_is_refused_by_name` | The same file is still refused. The message no longer speaks of builds that were never released. |
| `a_sealed_certificate_without_the_names_for_tokens_is_refused_by_name` | none | Only builds before 0.1.0 issued such a certificate, and the check was deleted. |
| `the_format_is_pinned` of the log and of snapshots, and `both_ends_learn_of_an_unknown_wire_version` | The same tests, with new pinned bytes | Those bytes include the version numbers, which are now 6, 5 and 5. |
| `a_replica_boots_on_every_disk_and_loses_nothing` reads every block from the booted replica | It reads those below the floor from the unbooted files | The pinned log now raises the floor, so the replica gives those blocks up on purpose. |

## The check

A reviewer who did not write the change compared each row with the old test, and did not run them. `crates/cli/tests/migrate` was not read.

- The three golden tests of format 1 demand the same last header and the same blocks as the old boot did, and also each block's root and each table's bytes. They fail if the files of 0.1.0 are missing.
- The new version numbers and pinned bytes are as strict. So is the test of the sealed line.
- The tests with no successor test what this build no longer does.
- The boot test still compares every block. It takes the floor from the booted state, whose header it has compared with the pinned one.

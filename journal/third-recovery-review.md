# A third review of recovery

It attacked what members are told, retention that differs between replicas, and the runbook for a full disk. Each finding has a failing
test in `crates/cli/tests/operating`.

| Finding | Cause | Test |
|---|---|---|
| `recover` says that all is kept up to a height, and payments that settled below it are gone. | The height is the end of the best log, whose uncertified tail the lost majority may have replaced. | `every_payment_up_to_the_height_that_recover_names_is_kept` |
| Its advice pays a refused and replaced payment twice. | It says to send again all that was answered. Only the advice for a restore excepts refusals. | `a_refused_payment_that_was_replaced_…` |
| It undoes `Retired`. | Its list of what to do again omits retirements. | `a_retired_payment_that_was_replaced_…` |
| After one full disk was freed by a retention, backups lack history that six replicas keep, and members are told `too old`. | One replica's floor is taken for the cluster's. | `uneven_retention::` |
| A full `witness_dir` stops a replica, which advises deleting history. | A failed write of the marker counts as a failed disk. | `a_full_witness_dir_…` |
| A retention does not free a restored disk before its first snapshot. | A start expires nothing without a snapshot, and the genesis does not count. | `a_retention_frees_a_restored_disk_…` |
| The service cannot write to the larger disk that the runbook moves it to. This was read, and not run under systemd. | `ProtectSystem=strict` | `the_service_may_write_to_the_larger_disk_…` |

What held: copies of history and a chain of backups while their sources were killed and emptied under load (`churn::`), two minutes of chaos at
10,000 transfers a second, and 3,000 fresh seeds of the simulator.

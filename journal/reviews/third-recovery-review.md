# A third review of recovery

**Summary:** What `recover` tells members, retention that differs between replicas, and full disks.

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

`recover` now names the height that is final on some disk, and its advice excepts refusals and lists retirements. A marker that cannot be written is done without.
The genesis counts as a snapshot for retention, and the runbook names the service's setting.
## Retention that differs between replicas

Each heartbeat now says where its sender's history begins. A replica that has given up a block answers `history missing` if a peer that serves keeps it, and
`too old` otherwise. The choice is made in one place, the history's catalog, so it covers retries and every read. Backups and statements with no start begin at
the oldest block of any such peer. No client changed. The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Clients ask every replica before they believe `too old` | Every outside client would have to do it, and a backup is never told: its page just starts later. |
| A replica forwards the read to a peer | It is exact, but needs a second path for every read, with its own limits and timeouts. |
| Remember the floors of peers that are down | A dead replica's floor stops rising. No old retry would get a final answer until it was replaced. |
| Compare the exact floors of live peers | Replicas cut their own segments, so floors differ under one setting. The block of an old retry is unknown, so only the one replica with the lowest floor could say `too old`, and under load that one keeps changing. |
| **Peers that serve offer what their retention is not about to take** | Chosen. Under one setting, nobody offers what another has given up. |

A replica that hears no majority serve, as just after its start, assumes that the others keep everything. A history with a gap offers only what lies above it,
or a replica that is being rebuilt would seem to keep everything.

**What remains.** While every replica that keeps a block is down, it is `too old`, and a whole backup starts after it and exits with 0. That takes a majority of
trimmed replicas. A client that can reach only a trimmed replica gets `history missing` until its deadline, and one that retries an old number there moves its
other transfers to another replica for a while.

**The simulator** leaves the retention to one replica or a few in a third of the seeds that have one. At any time, `too old` needs a majority that have a retention or
have lacked history. Once all is healed, each replica must refer elsewhere for exactly those blocks that a replica without a retention keeps.

**Two other tests failed once** while this was tested, on a machine with four times as much work as cores. Neither sets a retention, and neither cause is known.
In `a_snapshot_of_the_timeline_that_was_given_up_is_not_trusted`, the replica with the old snapshot followed the new leader at its own height of 600, against the
cluster's 315, and served a balance from the timeline that was given up. In `a_replica_without_a_majority_says_so_…`, a replica said that it served just after it
had said that it did not.

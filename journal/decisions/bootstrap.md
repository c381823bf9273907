# A cluster comes into being once

**Status:** current.

**Summary:** A majority of empty disks refuses to serve. The key that bootstraps it is bound to those disks, and used up.

**The problem.** The message about a divergence said to move the data directory aside and start again. Followed on all seven, it left
seven empty disks, which a recovery round took for a new cluster. The ledger began again at its genesis under the same keys, numbers
settled a second time, and two different receipts verified for one position.

Empty disks cannot tell whether they are new, so somebody must say so, and must be unable to say it twice.

**The protocol's part** is one rule: no recovery round begins while a majority of the disks are known to have lost something. We count
damaged and superseded disks with empty ones, since the best log may lack a block just as well. A new disk counts as lost until it is
bootstrapped.

**Options for the command.**

| | A second run after a wipe | Why not |
|---|---|---|
| `init` writes formatted data directories, as TigerBeetle's `format` does | starts again, silently | Installing `replica-N/` a second time is the bootstrap, and `data_dir` may be set to any place. |
| A flag of `start`, like etcd's `initial-cluster-state=new` | starts again | It stays in the unit file. |
| A command under the operator's key, like `cockroach init` | starts again | That key is in the genesis, and so is valid again after a wipe. |
| A key of its own, deleted on success | refused, unless the first run died just before the end | |
| **The same, bound to the disks, with the replicas deleting their copies too** | **refused** | |

**Chosen.** `init` and `restore` write `bootstrap.key`, and give each replica its hash, outside the data directory. The command goes to
the client ports, since the admin ports are on loopback and the directory is on another machine. It records the ids of all seven
disks durably before it bootstraps any, and deletes the key once a majority serves.

| What happens | What stops a second genesis |
|---|---|
| The script runs again after a wipe | The key is gone. |
| It runs from a fresh copy of `init`'s directory | The replicas have deleted their hashes. |
| The first run was interrupted, the cluster served all the same, and every machine was later installed afresh | The record names other disks. |
| The first run was interrupted, and replicas have restarted or rebooted | Nothing needs to: the disks are the same, and it goes on. |
| A fresh copy of the directory, **and** every machine installed afresh from it | Nothing can, since no trace of the first cluster is left. |

Each of the first four is a test in `crates/cli/tests/operating/bootstrap.rs`. A restored cluster is bootstrapped like any other. If
`restore` marked its data directories itself, installing them again would take the cluster back to the backup.

**Wrong guess.** The record first named the replicas' incarnations, which cost no file. But a restart during an interrupted run would then
have left a cluster that could never start.

**The messages.** We read each as if all seven printed it. Five pieces of advice failed that test, and now state their condition: rebuild a
replica that diverged, start a missing one on an empty disk, start with no data on a new disk (all seven fill up together), delete what
was cut off the log, and free some space. `kestrel status` also said that nothing acknowledged was lost when it could not know.

**Left as it is.** With four disks gone for good, the other three may hold transfers that the last backup lacks, and no command makes a
backup out of a stopped replica's disk. The runbook says to keep those disks.

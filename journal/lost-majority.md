# The way out of a lost majority

**The problem.** With four disks gone, the cluster rightly refused to serve, and the only exit was last night's backup, although the three other disks
held everything up to the last second. etcd has `--force-new-cluster` for this, and CockroachDB has `debug recover`.

| Option | |
|---|---|
| Make a backup out of a stopped replica's disk, and restore it | It reuses `restore`, but gives new keys and a new profile to 900 members, signs the whole history again, and copies it six times before anybody is served. |
| Let the operator clear the verdict on the lost disks, and jump to a much higher term | No new concept. But a lost disk that turns up holds certified blocks at heights that have been used again. It would win an election or stop the others as diverged, and no jump is sure to be high enough. |
| **Clear the verdicts, in a new timeline** | A term and a random id in the log and in each message, as PostgreSQL numbers its timelines. Replicas of different timelines ignore each other. |

**Chosen.** `kestrel recover` decides nothing about the data. It tells each replica that no disk counts as lost any more, and the ordinary recovery round, which the
model checker covers, copies the best log. The round needs every replica, so no block is made until all have moved, and an interrupted run can be finished or,
if the disks turn up meanwhile, undone. The first run only shows the disks. The second must repeat the height that the first printed, so a script cannot accept
a loss that nobody has seen.

All seven must be running, with empty disks where need be. That is the price of reusing the round, and it also makes the operator account for every disk.

**Authority.** Each order is signed with that replica's own key, and names its present incarnation, so it cannot be replayed. The operator's key would not do: an empty
disk knows only the genesis, where a key that has since been revoked is still good. A replica that is in touch with a trusted majority ignores the order.

**What had to change.** A survivor may hold a certificate for a block that no remaining disk has. It used to wait for that block, and to sign nothing at or below its
height. Certificates now rank by term first, as logs do.

**Wrong guesses.**

- We expected to have to tell every replica. An empty disk must follow the first peer that it hears of, or no machine could be replaced afterwards, and so it needs no telling.
- We expected four disks that were left out to serve again as they are, once put back. On the same hosts, their boot markers show that they have gone back, and it takes
  `kestrel recover` again. That is the better behaviour, and the test follows it.

**What it cannot do.** A receipt for a lost transfer still verifies, since four replicas did sign it. Only new keys would void it, and that is a restore.

# The way out of a lost majority

**Status:** current.

**Summary:** One command moves every replica to a new timeline, and the ordinary recovery round copies the best log.

**The problem.** With four disks gone, the cluster rightly refused to serve, and the only exit was last night's backup, although the three other disks
held everything up to the last second. etcd has `--force-new-cluster` for this, and CockroachDB has `debug recover`.

| Option | |
|---|---|
| Make a backup out of a stopped replica's disk, and restore it | It reuses `restore`, but gives new keys and a new profile to 900 members, signs the whole history again, and copies it six times before anybody is served. |
| Let the operator clear the verdict on the lost disks, and jump to a much higher term | No new concept. But a lost disk that turns up holds certified blocks at heights that have been used again. It would win an election or stop the others as diverged, and no jump is sure to be high enough. |
| **Allow a round, in a new timeline** | A term and a random id in the log and in each message, as PostgreSQL numbers its timelines. Replicas of different timelines ignore each other. |

**Chosen.** `kestrel recover` decides nothing about the data. It allows each replica one ordinary recovery round, which the model checker covers, and that
copies the best log. The round needs every replica, so no block is made until all have moved, and an interrupted run can be repeated. The first run only shows the
disks. The second must repeat the height that the first printed, so a script cannot accept a loss that nobody has seen.

All seven must be running, with empty disks where need be. That is the price of reusing the round, and it also makes the operator account for every disk.

**Authority.** Each order is signed with that replica's own key, and names the incarnations of all seven, so it cannot be replayed or applied to other disks. The operator's key would not do: an empty
disk knows only the genesis, where a key that has since been revoked is still good. A replica that is in touch with a trusted majority ignores the order.

**What had to change.** A survivor may hold a certificate for a block that no remaining disk has. It used to wait for that block, and to sign nothing at or below its
height. Certificates now rank by term first, as logs do.

**Wrong guesses.**

- We expected to have to tell every replica. An empty disk must follow its peers, or no machine could be replaced afterwards, and so it needs no telling.
- We expected four disks that were left out to serve again as they are, once put back. On the same hosts, their boot markers show that they have gone back, and it takes
  `kestrel recover` again. That is the better behaviour, and the test follows it.

**What it cannot do.** A receipt for a lost transfer still verifies, since four replicas did sign it. Only new keys would void it, and that is a restore.

## What a review found

The first version passed its own tests, and a review found nine defects in it, five of which lost money. They had three causes.

| Cause | What happened | Now |
|---|---|---|
| We took a disk's log for all that it holds | With a damaged log, or no snapshots, the history held final blocks that `recover` neither kept nor named. Seven whole histories were "recovered" to the genesis. Those blocks then stayed on the disk, and were served beside the new ones at the same heights | A replica reports the last block anywhere on its disk, and `recover` refuses to pass over it. `kestrel salvage` makes a snapshot out of the history. A start refuses files that contradict its log |
| A disk that had lost something began to copy at once | It gave up a log that was newer than what it copied | It copies nothing until a trusted majority or a recovery round shows that to be safe |
| The order was a lasting change to each disk | After an unfinished run, empty disks counted as sound. They could be vouched for, or start again from the genesis | The order allows one round and is forgotten. A disk is lost until that has ended |

For the stranded blocks we weighed three ways. A start could replay the history by itself, but one replica that has lost its snapshots would then spend days on
what a peer sends in seconds. `recover` could name the blocks and cut them off, but the history has no way to be cut, and should have none. An offline command needs
neither.

Undoing an interrupted run had a case of its own, which merged two histories when a disk's timeline was later than its blocks. We deleted it: a second run does the same.
A timeline now names its parent, and begins at the next millionth term, so that no block of a lost disk can share its id with a new one. An empty disk follows the timeline that serves, and not the
first that it hears of. And `recover` now ends a dispute that nobody can certify, for which the only exit had been a backup.

Neither the simulator nor the model runs `recover`. Its tests are on real processes, and on three replicas in `recovery/tests`.

## What a second review found

Seven more, of which three lost money. Each but the last is a test in `crates/cli/tests/operating/ways_out.rs`.

| Cause | What happened |
|---|---|
| A start does not hold the history's certified headers against its own results | `recover` ended a dispute over a block that was final in the history. The old header stayed there, a rebuilt replica showed the new one, and a whole backup no longer verified |
| The log is cut at its first break, and nothing reads what was cut off | After a power cut, acknowledged blocks were only in `cut-log-*`. `recover` said that no disk knew of them, and went on without them. A damaged write does this, and so does copying a directory back over an empty start |
| Only the log names the timeline | A disk that lost the beginning of its log was taken for one that had been left out. It did not mend itself, and `recover` advised giving up its blocks |
| The plan ignores an empty disk's timeline | Two empty disks held each other in an abandoned timeline. `status` and `recover` each referred to the other |
| The first start moves a restored history, and nothing checks that it is there | A `data_dir` that was carried over after that start left it behind, and the cluster served without it |
| A backup writes its manifest before it is verified | The next increment was built on one that had failed |
| The guide does not say to run `salvage` as the replica's owner | Run as root, it left a snapshot that the replica could not open, and the error advised a retention |

A start now takes the history's last certificate as its log's. A log that breaks below the snapshot goes on at its next sound segment, and whatever else is
cut off counts as blocks that `recover` must not pass over. The timeline has a second copy. An empty disk prefers a timeline that has a sound one. A restored
history leaves a note of where it went, a backup that fails loses its manifest, and `salvage` runs only as the directory's owner.

**Left as it is.** What was cut off joins the log again once a snapshot reaches one of its blocks, and so after a salvage. If the history ends before the damage, the blocks behind it are named but not kept: the damaged write held their parent, or may have replaced it.

One of those tests later failed once, on a very busy machine. The replica had been stopped before its log held any certificate of the new timeline, so nothing contradicted
the snapshot that was put back, and it served that balance. We had a start refuse any snapshot from before its timeline that its log has not passed through.

## What a fourth review found

| Finding | Cause | Now |
|---|---|---|
| That refusal locked out honest disks, if they restarted during a recovery. `recover` then lacked a replica | It was a guess. The history runs ahead of the log in every catch-up | See the next section |
| An invoice was paid twice, although the member followed the advice | The kept log held an attempt that a deposed leader had ordered. The lost majority had refused that payment, and the member had replaced it | The advice is to look up every number first, the refused ones too |

For the second we also weighed dropping the best log's uncertified tail. Nothing would then settle by itself. But that tail is nearly always payments that were acknowledged,
and `recover` would throw them away to spare members a lookup. No disk that is left knows of the refusal, so the ledger cannot prevent this: only the member's own record can.


## What a fifth review found

Our answer to that lockout was to let a doubtful disk start, without its boot marker. It then served no member, and we thought that enough. But it offered its snapshot to its peers, and
[they installed it](../reviews/fifth-recovery-review.md): one stray file replaced the whole cluster's ledger. That is far worse than the lockout.

Both attempts guessed, because a disk did not know where its timeline had branched. Now the timeline says how high an inherited block can be: the highest on any disk that `recover` was shown.
A block of an earlier term above that is from a disk that was left out, wherever it is found, and an honest disk never holds one. A replica whose log has grown past that height ignores the order.

That was a guess too, and [a sixth review](../reviews/sixth-recovery-review.md) broke it with a timeline that was later than the present one. [Timelines](timelines.md) says what replaced it.
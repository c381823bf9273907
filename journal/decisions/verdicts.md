# What a replica may conclude when digests differ

**Status:** current.

**Summary:** The build may be what is wrong: a verdict is a certificate in the log, which each start checks again, and a disputed header withholds votes.

**The problem.** An audit started all seven replicas on a build with one hash label changed, and went back. With no snapshot, each had
written the file `diverged`, which no build would start past. With snapshots, each had taken both for damaged, renamed the second over the
first, and restarted its log. Every checksum had passed. The code assumed that the program is right, so that any mismatch is the disk's.

## All that a replica deletes, overwrites, renames or marks

| What | It was | It is |
|---|---|---|
| `diverged` | A mark that kept every build down | A report. The certificate goes into the log, where each replay meets it again |
| A logged header that the replay contradicts | The same mark | Overruled by a certificate, or else *disputed*: see below |
| A snapshot with another digest | Renamed at once | Renamed only after an older state has been replayed in its place. If none can be, the start fails and changes nothing |
| A snapshot that fails a checksum or lacks a layer | Renamed at once | Renamed only at the end of a boot that did not need it |
| `went-back` and `Restart`, when the log follows no snapshot | Written at boot | Written with the log's next write. If all seven lack their snapshots there is none, and the files can be put back |
| A record, a block or a file's head that passes its checksum and does not decode | Cut or dropped as damage | Exit 78 |
| A log that fails every checksum | Cut | Cut only by a build that could open a snapshot or the genesis. A second cut no longer replaces the first |
| A file of history that fails every checksum | Deleted | Kept, and tried at each start |
| A sealed segment that overlaps another | Deleted whole | Salvaged, so that only the overlap goes |
| Another cluster's files | Seen in the log, or in a snapshot once loaded | Seen in any of log, snapshot and history |
| Indexes, drafts, superseded snapshots, compacted log | Removed | The same: each is made again, or is covered by a durable snapshot and history |
| History past `retention_days` | Deleted by the blocks' times | **The same.** Four clocks that are far ahead still age it early, as [the guide](../../docs/backup.md) warns |

## Where the verdict lives

| Option | |
|---|---|
| A mark that names its build, and is ignored by any other | A wrong genesis or setting is mended without a new build, and a second faulty build would pass |
| No verdict: start, and diverge again | A faulty build could vote in between, or skip the block by a snapshot |
| **The certificate, in the log** | No new format and no new check. It binds exactly the builds that cannot reproduce it |

## A header that another build logged

Our first thought was to let the replay overwrite it, since it is not certified. But a certificate is logged lazily. Seven replicas on a faulty
build can acknowledge a payment and be killed with its certificate in no log. After a rollback they would certify a second header at that
height. Refusing to start is safe, but strands three replicas whose wrong tail nobody else signed. One disk cannot tell the two cases apart.

So the replica starts and takes part in Raft, but logs and signs no header from that block on, until the block is replaced or four others certify it.
It must not log its own, or a faulty build would overwrite the sound one's headers and leave the rollback in dispute too. Boot no longer executes the tail.

If four or more logged headers that no build reproduces, as a build that is not deterministic would, all stay in dispute. They could
prove that no header has a majority by exchanging what they signed. We did not build that: [`kestrel recover`](lost-majority.md) lets the operator end it.

## Activations

An old release used to stop at any block that activates rules that it lacks, [because](versions.md#stopping-at-a-block-that-is-not-final) it cannot
execute the descendant through which that block may become final. It need not: a certificate names a block, and a block's id names the log up to it.
If too few can execute the descendant there is no certificate, and Raft's commit index says the same. So execution now pauses after the activation,
and the replica stops on either fact.

Support was a maximum, and 9999 is above 2. A bit mask would limit the versions to 64, and a list would cost an allocation in each heartbeat. A release runs
all versions up to its newest, so the set is that number and one flag.

## Restoring over an old replica

| Option | |
|---|---|
| Better advice alone | `cp` has overwritten `history-0` before any error is shown |
| A `data_dir` named after the cluster | The guide says to carry settings over, and a carried `data_dir` would lose the history unnoticed |
| Keep it beside the genesis, and copy it in | It doubles a history of terabytes, on a disk that also keeps the old one |
| **Beside the settings, moved in at the first start** | The copy collides with nothing, and "rename the directory" is right at any point before that start |

## Following the runbooks

A faulty release is the built program with one byte of a label changed, so production has no switch for it. The table in `runbooks.rs` follows each
row on one replica and on seven. Going through the advice for certificates found three more faults. `retire-authorities` after a second `add-authority`
retired the authority of every replica's certificate. After an interrupted `add-authority`, `renew` issued certificates that nobody trusted, and
the replica's error advised `renew`. And `cluster.toml` was rewritten in place.

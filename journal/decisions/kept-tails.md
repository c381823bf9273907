# Keeping signed blocks when a snapshot replaces the log

**Status:** current.

**Summary:** The log above the final height is stored before a fetch, and enters the history once the chain of headers proves it.

**The problem.** A signature promises to keep a block. But a replica that installed a snapshot dropped its log, and the history held only
the blocks that it knew to be final. An audit turned that into a loss with one disk of three: two replicas certify some blocks, one of them
loses power before it learns so, the third skips them by a snapshot, the other signer is wiped, and the first then fetches a snapshot too.
The balances survive. The outcomes and receipts of those blocks are on no disk.

The simulator had passed because it counted a later snapshot as a copy of a block. It now demands that every final block which a replica signed
is on that replica's disk, outside the log and the snapshots, once a snapshot has passed it. That failed 201 of the first 2,000 seeds. The plot
`LastCopy` plays the audit's schedule.

**The difficulty** is that the replica cannot tell which blocks above its final height are final. It would need the headers between them and the
snapshot, and the replica that had those may be gone.

| Option | Cost | |
|---|---|---|
| Never fetch a snapshot while the log holds signed blocks; pull and execute instead | A replica that crashed under load always holds some, so none would ever use a snapshot | no |
| Fetch the headers down from the snapshot before installing it | The replica stays out for as long as it was behind, and for good if retention has taken a header | no |
| Keep the old log's segments until the gap is filled | No copy, but the log holds no outcomes, and making them again takes the old state, which the snapshot replaces | no |
| **Store the executed blocks above the final height in a file, and prove them later** | One write and sync for each fetch, of at most the speculation window | yes |

Only the last was built. The file is called a *tail*. Gaps are filled downwards, so when the history knows the hash that a block of the tail must
have, it takes that block and its ancestors. The blocks above have signers of their own, so by induction from the snapshot's certificate every final
block comes back. A tail is removed once the history has synced some block at each of its heights. Nothing is signed between storing the
tail and the end of the fetch.

A replica's own snapshot had the same flaw, since the others' votes can make a block final that this replica's log has not synced. So no snapshot
is begun before the history is durable up to it. That replaced the older rule for compacting the log, and the flag `history_lags` with it.

**What went wrong.** The fetch first waited until the whole log was executed. Once a replica could [stop at an activation that is not
final](verdicts.md), that never came, and it stayed behind for good. The simulator found it in 3 of 2,000 seeds. Blocks that cannot be executed
were never signed, so the tail ends there.

**What is left.** A damaged tail is lost like any damaged block, and counts as that disk going back. A replica that runs a build which computes
other headers stores those, and they are never proven. The audit's schedule runs in the simulator only, and not on real processes.

## Blocks that only the history has

The others can make a block final before this replica's log has written it, and the history does not wait for the log. A replica that was killed just then seemed to hold blocks that nobody could
reach, and `kestrel recover` sent the operator to `salvage` for an intact disk. A test showed that in 4 of 300 runs on a starved machine. Making the history wait would hold up repeats and reads behind every sync.
So a start now copies such blocks into the log, if they follow its end and are no more than a window. [A later review](../reviews/seventh-recovery-review.md#the-fixes) made that general.

# Cutting a revoked key's requests out of a recovery

**Status:** current. Under rules 3, [copies of the other keys' batches](../bugs/recovery/cut-drops-other-members-payments.md) follow the empty block.

**Summary:** The operator names revoked keys to `kestrel recover`, and keeps or cuts their uncertified requests. A cut replaces the log's end with one empty block of the new timeline's first term.

## The problem

A leader that is cut off goes on ordering for a moment. If the others revoke a key and then lose their disks, a recovery keeps that leader's log, and the key's payment settles
([S3](../bugs/recovery/S3-lost-revocations.md)). The surviving disk is the same as if the payment had been certified and acknowledged, so no replica can choose. The operator knows which keys were revoked.

## The options

Only the last was built. Nothing here is on a timed path, so there are no figures.

| Option | Verdict |
|---|---|
| Always drop the uncertified blocks | It loses acknowledged payments that a disk still holds, in every recovery under load. |
| Rewrite the blocks without that key's batches | It would save the other members' requests. But a batch is bound to its timeline, so the replica would have to alter members' requests, and one that was refused for lack of funds could then settle. |
| Truncate each log offline, as `salvage` does | The operator must stop and visit every survivor. One that is missed has the best log, and brings the payment back. |
| A new log record that truncates | It changes the format, and an uncut log would still outrank a cut one. |
| Replace the end with an empty block of the new timeline's first term | Chosen. |

No leader has that term, so every replica that holds the branch point makes the same block, and Raft's log matching holds. The block outranks every log of the old timeline.
The log already replaces its end when a block arrives, execution already rolls back, and the recovery round already copies the best log. So no stored format changes.

## What keeps it safe

- It is offered only when a majority of the disks are lost. Otherwise the ledger still has the revocation. Any leader then needs the vote of a replica that has copied the cut log.
- It spares every block that a disk knows to be final, or that a known certificate covers. A replica also refuses a cut below its own final block, or of a log that has grown since it was shown.
- The branch point is the last block that is kept, so receipts of the blocks that were cut are refused with the new profile.
- If a run is interrupted after it has cut one replica, the next finishes the cut. The plan as it was would have called the uncut survivors strays, and advised setting their disks aside.
  If the lost disks turn up meanwhile, the cut replica is the stray.

## What is left

An operator who names no key still has those requests executed. The proposal lists their keys and asks. We did not make it refuse, because nearly every recovery under load has uncertified blocks, and existing scripts would stop.
The simulator's recoveries do not cut. A test of three replicas in simulated time covers logs that are shorter, equal, whole and divergent, and `revoked_keys.rs` covers real processes.

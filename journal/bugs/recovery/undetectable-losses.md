# Losses that no replica can detect

**Status:** stated limit. Most restored machines are now [detected](../../decisions/restored-memory.md).

## How it showed

The audit listed three kinds of loss that may have no fix. Five scripts in `check/cases` showed them on real processes.

| Script | What happens |
|---|---|
| `old_disks_leave_no_evidence.py` | A majority of the disks go back to older copies, and their machines reboot. An acknowledged payment is gone. |
| `false_vouch_loses_payment.py` | The operator vouches for a disk that went back, and it makes a majority with replicas that missed a payment. |
| `restored_memory_loses_payment.py` | One replica's disk and boot marker go back together, and it makes such a majority. |
| `recover_beside_old_disks_makes_two_ledgers.py` | A recovery runs while the old majority is only out of reach. Each side settles another payment under one number. |
| `unbound_request_settles_after_recover.py` | A recovery loses a refusal, and a copy of the request that names no timeline then settles. |

Another, a revoked key's payment in the log that a recovery keeps, is now [left to the operator](../../decisions/cutting-a-log.md).

## Cause

Each of these runs has a twin in which nothing was lost, and in which the replicas that are up hold the same bytes and get the same messages. The cluster must serve in the twin, so it serves in both.

- For old disks, the twin is a blackout at the moment at which the copies were taken.
- For a false vouch, it is a true one. A vouch exists for just those cases in which the replicas cannot tell.
- For restored memory, it is a process that restarted at the moment of the snapshot, while the three others crashed before the payment. Any four replicas must then settle transfers.
- For a recovery beside old disks, it is one in which those disks are destroyed.
- For a lost refusal, it is a request that arrives for the first time.
- For a revoked key, it is one in which the others certified and acknowledged that payment, and only their votes did not reach the leader.

## Fix

None is possible from what the replicas hold, short of giving up the promise that any four of them settle transfers, or giving up vouching and recovery.

Evidence from outside could narrow two cases, and neither has been tried. Some hypervisors tell a guest that it was restored from a snapshot, which could void the boot marker.
A counter in hardware that never goes back could expose an old disk.

Restored memory has since been [made detectable](../../decisions/restored-memory.md): its twin differs in elapsed time. That script now holds. [The cases that remain](restores-that-no-peer-can-tell.md) have their own proof.
Members do hold evidence. [Timelines in requests and checked tokens](../../decisions/binding-to-timelines.md) stop a refused request from settling, and make old disks, a false vouch and a second ledger loud.

## Test

The five scripts that are named above. All but `restored_memory_loses_payment.py` are expected to fail.

## Cost

None.

# A recovery could take a forged snapshot

**Status:** fixed.

## How it showed

A review of the seals found it. The disks that are left must hold no sealed snapshot with the blocks above it, and the forger must have the digest's key and write to one of them. Whoever can do that can also delete the sealed one.

## Cause

A recovery fell back on the newest snapshot, of which it can check only the sums.

## Fix

A fetch takes such a snapshot only from the replica that `storage.trust_snapshot_of` names, and hears no other peer meanwhile. Without that setting the replica logs who has offered one, and `recover` points to that when it gives up.

| Option | Verdict |
|---|---|
| Never take one | A bad sector in the last disk's history would force a restore under a new cluster id. |
| Each replica signs its own snapshots | A stolen replica has the key. A forged snapshot that a start has loaded would be signed as part of the next. |
| Compare two survivors | There may be only one, and their snapshots need not be of one height. |
| A flag in the recovery's order | It changes a signed message, and cannot say whose disk is meant before the disks have been asked. |
| **A setting of the replica that fetches** | It changes no message. Whoever can set it on a majority can replace their programs too. |

## Test

`a_recovery_takes_no_forged_snapshot`, `a_snapshot_without_a_certified_seal_is_taken_only_in_a_recovery_and_from_a_trusted_disk`, and `check/cases/recovery_takes_an_unsealed_snapshot_unasked.py`.

## Cost

Such a recovery stalls until the operator restarts the other replicas with that setting. An operator who names a forged disk still gets its state: with one witness, nothing can prove it.

# T10: a backup with holes gives up blocks that another replica can prove

**Status:** fixed.

## How it showed

`the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up` failed in one run of six on four crowded cores. One block was lost, and the backup named three as missing.

It shows on demand. Rebuild a replica, lose blocks 4 and 12 everywhere, and run `kestrel backup --accept-missing`. It names blocks 4 to 12, although two running replicas hold the certificate of block 11.

## Cause

A block below a hole is proven only by a certificate at or above it, and below the hole. A replica that lagged holds fewer certificates, and one that caught up holds one in 32.
The backup took each page from one replica. So it could give up some thirty sound blocks at each hole, and a restore then lacked their outcomes and receipts. The backup did say so, and no balance was affected.

The test had a race of its own. It assumed that its source holds a certificate for each of the two blocks below the hole, and nothing promises that of any replica.

## Fix

At a hole, the backup asks every replica for the blocks since its last certificate, and keeps each certificate that it finds. A replica that is down costs it one more deadline at each such hole.

The test now loses a block only if every replica holds those two certificates. Its assertions are unchanged.

## Test

`a_backup_with_holes_keeps_each_block_that_any_replica_can_prove`, in `crates/cli/tests/backup.rs`.

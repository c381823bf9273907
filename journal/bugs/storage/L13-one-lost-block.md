# L13: One block that was lost everywhere stranded all older ones

**Status:** fixed.

## How it showed

The only survivor of three had one wrong bit in one block. The two rebuilt replicas never got any block below it, and when the survivor's disk was lost
later, the outcomes of 147 payments went with it.

## Cause

A gap was filled only from its top, each block being proved by its child. A review of [L12](L12-read-error-at-a-peer.md) found a second effect: a peer
that lacked only the top block of a gap counted as lacking all of it, so a rebuilt replica could give up the rest for good.

## Fix

A peer that lacks a block now names the highest one below it that it holds with a certificate. Such a peer never counts towards giving up the gap. Once no
peer has supplied the top of the gap, the replica fetches that block, verifies its signatures and contents, and fills downwards from there.

A backup could not span a hole either, so it could hold nothing below one. With `--accept-missing` it now keeps the blocks on both sides, and lists its holes. An audit proves each run of blocks by its last
certificate, and names what is missing. A restore keeps all that is proven. See [the guide](../../../docs/backup.md#blocks-that-are-missing).

## Test

`the_blocks_below_one_that_is_lost_everywhere_are_copied_all_the_same`, `one_lost_block_does_not_make_another_replica_give_up_all_below_it` and
`a_block_below_a_hole_is_taken_only_on_a_certificate_that_verifies`. For backups, `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up`.

## Review

[A review](../../reviews/review-of-store-fixes.md) found two faults in backups with holes: blocks that a recovery had given up passed below a hole ([V2](../backup/V2-given-up-blocks-below-a-hole.md)), and increments could not always fill one ([V8](../backup/V8-increment-that-ends-in-a-hole.md)).

## Cost

Archive workers have one more kind of message. A replica that has filled in around a hole goes on reporting the hole, where it might have given up all below it.
A backup with holes has one more file, and waits up to two deadlines at each hole.

Blocks that only the lost block's certificate proved stay on the disks that have them, and in a backup. No replica copies them and no restore takes them, since nothing that is left can tell them from forgeries.

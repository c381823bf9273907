# L13: One block that was lost everywhere stranded all older ones

## How it showed

The only survivor of three had one wrong bit in one block. The two rebuilt replicas never got any block below it, and when the survivor's disk was lost
later, the outcomes of 147 payments went with it.

## Cause

A gap was filled only from its top, each block being proved by its child. A review of [L12](bug-L12-read-error-at-a-peer.md) found a second effect: a peer
that lacked only the top block of a gap counted as lacking all of it, so a rebuilt replica could give up the rest for good.

## Fix

A peer that lacks a block now names the highest one below it that it holds with a certificate. Such a peer never counts towards giving up the gap. Once no
peer has supplied the top of the gap, the replica fetches that block, verifies its signatures and contents, and fills downwards from there.

## Test

`the_blocks_below_one_that_is_lost_everywhere_are_copied_all_the_same`, `one_lost_block_does_not_make_another_replica_give_up_all_below_it` and
`a_block_below_a_hole_is_taken_only_on_a_certificate_that_verifies`.

## Cost

Archive workers have one more kind of message. A replica that has filled in around a hole goes on reporting the hole, where it might have given up all below it.

## Still open

Blocks that only the lost block's certificate proved stay on the disks that have them, since nothing can prove them to another. A backup cannot span a hole:
a whole one fails and names the block, and only `--recent` and its increments can be taken. That needs a new format or a new flag, and was not tried.
The expected failure is `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up`.

# A follower counted an outage twice, and ignored an honest leader

**Status:** fixed.

## How it showed

In `long-pause` seed 613000084 and `observers` seed 613000188, a follower refused the times of an honest leader. A follower then ignores that leader for 2 s, and reports a mistimed block.

## Cause

A leader woke from a pause of 90 s, cut a block that counted the pause, and was deposed. Its successor replaced that block with an empty one, and counted the pause in the next.
A follower that still held the replaced block got that next one first. It looked up the parent by height alone, and so added both counts, which exceeded the tolerance of 90 s.

## Fix

If another block is in the parent's place, the new blocks may also be judged from the final block. A stolen leader gains nothing, because Raft rejects such an append, and the blocks are judged again when they come with their parent.

An append whose parent lies beyond the log's end is judged as before, since the follower keeps it. After a replaced block, that can still cost the 2 s. No seed has shown it.

## Test

`a_block_is_not_judged_by_one_that_its_parent_replaces`. Both seeds pass.

## Cost

None.

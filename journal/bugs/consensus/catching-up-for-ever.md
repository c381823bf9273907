# A replica leaves Raft again before the leader has found the end of its log

**Status:** fixed.

Fault seed 1297 made no progress for 15 s. Its leader retains one block, and any gap is closed by a snapshot. After a snapshot replica 0 sent its five batches again, which made five blocks.
It came back to Raft, heard that those were certified before the leader's probe had been answered, and fetched another snapshot, which skipped them. So it sent them again, for ever.

The leader held those blocks, as it does for any live follower. A replica that has just come back now allows for that, until the usual timeout.

## The same loop by other ways

Before that fix, 3 of about 3,300 further seeds failed in this loop. A replica that asks for a fresh seal adds blocks too. After it, 1 of about 9,000 failed. There the leader kept 3 KiB, and the batches
that were sent again were more, so the replica really had been left behind. It fetched a snapshot every 1.3 s, and its 80 calls never got a reply.

Two attempts at a snapshot were meant to be 3 s apart, but each catch-up began with no memory of the last. Now it is told when a snapshot was last installed. For those 3 s it pulls the blocks, which answer
its batches, unless no peer has them. That seed passes with the same storm. With real bounds a replica would have to fall 16,384 blocks' worth behind in 3 s for this to delay a fetch.

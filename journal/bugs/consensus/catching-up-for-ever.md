# A replica leaves Raft again before the leader has found the end of its log

**Status:** fixed.

Fault seed 1297 made no progress for 15 s. Its leader retains one block, and any gap is closed by a snapshot. After a snapshot replica 0 sent its five batches again, which made five blocks.
It came back to Raft, heard that those were certified before the leader's probe had been answered, and fetched another snapshot, which skipped them. So it sent them again, for ever.

The leader held those blocks, as it does for any live follower. A replica that has just come back now allows for that, until the usual timeout.

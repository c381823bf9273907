# Our own log, plainly appended to

**Status:** current.

**Summary:** Our own, plainly appended to, with one frame for each sync and a witness.

**The problem.** A vote waits for one sync of the log, so the sync is in every transfer's wait. And the rules for coming
back ask unusual things of a log: number each sync, tell a witness before anything rests on it, tell lost synced data
from a torn tail where that can be told, keep what is cut off, and run on a simulated disk.

**Options.** `experiments/storage`, `sync -- logs`: seven logs on one virtual disk, a block due every 2 ms, group commit,
timed from when each block was due. One run, in ms, on a machine shared with other work (load average 33 on 32 cores), so
tails under 10 ms are noise: the same case gave a p99 of 4.2, 5.0 and 8.0 in three runs.

| | 3.5 kB (60,000/s): p50 | p99 | 40 kB: p50 | p99 |
|---|---|---|---|---|
| **Ours: append, `fdatasync`, witness** | 0.76 | 5.0 | 0.88 | 1.3 |
| A recycled file, with no framing at all | 0.54 | 4.0 | 0.75 | 2.2 |
| raft-engine 0.4, compression off | 0.75 | 5.9 | 1.03 | 6.6 |
| okaywal 0.3, 16 MiB files | 0.38 | 72 | 0.46 | 77 |

Speed does not decide between ours and raft-engine: both are one write and one sync. okaywal has the best median, as it
writes over zeros laid down beforehand, and much the worst tail (we did not find out why; laying down the next file's zeros
is the suspect). What decides is that both libraries settle for themselves what a bad tail means, and that judgement is
the part of the log that bears on safety. They also bring threads of their own, which the simulator cannot order.

**Wrong guess.** We expected recycling to be essential, since a sync of a growing file must also record its length, and had
designed spare segments. It saves 0.1 to 0.2 ms of a 115 ms wait here. It would cost a rename protocol and would make every
log end in old bytes that must be told from damage, so it was not built. This disk's ext4 has no journal; with one, the gap
may be wider, and the experiment will show it. [Later](../measurements/tail.md) we found a way to write over zeros without recycling, and took it.

**Choices that followed.**

- *One frame for each sync*, not for each record. A write begins only after the last was synced, so a sound frame after a
  bad one proves a loss, with or without a witness. Only damage to the very last write can pass for a tear. A test flips
  a bit in every byte of a log and checks exactly that.
- *A fresh nonce for each trusted life.* With one nonce for a disk, a copy that holds an unsynced write 11 would pass for
  the original after that had lost it and written another 11. The stamp also names the mark that it inherited, or a crash
  between stamping the log and telling the witness would look like going back.
- *Opening writes the last frame again* before it syncs. After a failed sync, Linux keeps the pages but marks them clean,
  so a restarted process would read a write that is not on the disk, and sync it in vain. No test reaches this.
- *"Went back" is a file*, written before anything is cut or the witness deleted, and removed on trust. A crash in the
  middle of recovery cannot lose the verdict.
- *Compaction lags one snapshot.* The log is twice as long, and a damaged snapshot costs nothing but a longer replay.
  Segments are removed by the snapshot worker, since freeing a file can be slow.

**Left as it is.** Files named `cut-*` are never removed by the replica. Booting reads the whole log into memory.

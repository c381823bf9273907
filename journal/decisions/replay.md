# Replaying the log at boot

**Status:** current.

**Summary:** One state digest for a whole run of blocks, held against its certificate. Catching up still computes each.

**The problem.** On real machines a restart at 100 million accounts took 50 s against a target of 30, and 22 s of it went on
replaying 54,000 small blocks. Most of a small block's cost is the digest of the state after it: its 240 accounts share
almost none of their way up the tree. All figures below are single runs on a machine that other work kept busy.

**The choice.** The log holds every header, and each header names its parent. So `Ledger::redo` executes a run of up to 4 MiB of
blocks, takes each `state` but the last from the log, and computes all else: effects, roots of requests, parents, and the last state.
A run ends at a certificate. If the last header is the certified one, so is each before it. To the tables and trees a run is
one large block, which hashes a hot account once and gives threads enough to share.

| Blocks of 120, in memory, 8 threads allowed | A digest for each block | One for each run |
|---|--:|--:|
| 3M accounts, 8,000 blocks | 1.33 s (small blocks stayed on one thread) | **0.26 s** |
| 100M accounts, 54,000 blocks | 12.1 s (shared among the threads) | **4.1 s** |

In a cluster at 60,000/s with 3M accounts, a follower that was killed 14 s in served again after 3.2 s before and **1.6 s** after, of which
booting was about 0.7 s. Other changes fell between those two builds.

Since then, booting also uses all the cores, up to 16, and not execution's half. That matters on machines of 4 to 8 cores, and has not been measured there.

**What is given up.** A state that is wrong in the middle of a run and right again at its end, with every outcome right, would
pass, and could leave a wrong opening balance in a block that the history lacked. A lasting difference still stops the replica
before anything of the run reaches the history, but the evidence names the run's last block and not the first that differed.

**Why not in catching up.** A replica that catches up has no headers for the blocks that it is sent, and it logs and may sign the ones
that it computes. It must never sign a digest that it took on trust. A run also cannot be undone or read in the middle, and a live
replica serves reads.

# The whole target on separate machines

**Summary:** What seven machines with 8 cores and 32 GiB carry with 250 million accounts and 10,000 members, and how a killed or emptied replica comes back under that load.

## The question

Seven ledgers of 250 million accounts take 140 GiB, and seven replicas at the target are allowed 56 cores. Our one machine has 125 GiB and 32 cores, so it cannot answer these:

1. Does the ledger fit in 32 GiB under load, through a restart and a rebuild?
2. Which thread or link binds first when each replica has its own 8 cores, and the traffic crosses real TCP?
3. Does a killed or an emptied replica catch up under that load, and how soon?

The smallest cluster that answers them has the seven replicas, and one load machine at each site. Each load machine replays the whole log over all accounts, which takes about 20 GiB.

## The machines

All are virtual, with AMD EPYC processors that have IFMA. The round trips are twice `wan7.csv`, and each replica's link is capped at 1 Gbit/s each way, members' traffic included.
Traffic goes through tunnels, which took 0.7 of a core on each machine, on one thread. The host withheld up to 0.9 of a core. A disk has 24 GB free, which limits a run to about two minutes.
Memory that a machine touches for the first time is slow: filling the page cache at 25 MB/s took the history's thread over 0.4 of a core.

On the idle cluster, [the bare probe](../../experiments/bare-probe/probe.py) had a median of 117 ms at the worst site, and a p99 of 128.

## Two runs that failed

These were made before the table verifier and before short blocks, with a build without link-time optimisation. They had signed transfers with references of 32 bytes. **Both fell far behind and were stopped, so no answer was checked.**

| Offered | Members send | Carried | The leader's queue | Cores of a replica |
|---|---|---|---|---|
| 300,000 a second, less one site whose load did not start | as the client does by default | 60,000 a second | 8 s | 3.5 to 4.8 |
| 800,000 a second | every 600 ms | 270,000 a second, and 75,000 while an emptied replica caught up | 8 s | 3.0 to 4.5 |

No thread was full in either run.

- **Batches stayed small under overload.** By Zipf's law, 10,000 members who send every 10 ms make 137,000 batches of 300,000 operations, and 335,000 of a million. The design had assumed 100,000.
  Once the executor was behind, its queue held batches of 1.5 operations, each with a signature, and clients went on cutting such batches.
- **The leader took a block's latency for its executor's capacity.** One large block went through all stages before the next began. It admitted 350,000 a second with three cores idle.
- **The ledger fitted.** It took 19,170 MiB when idle and at most 21,410 under load. The restarted and the emptied replica stayed under 20,700.
- **Loading 250 million accounts** took 8.5 to 11 s, and 17 to 22 s on a machine that had never touched that memory. `init` took 212 s.
- **The emptied replica served again after 24 and 31 s.** The log was so short that it fetched no snapshot. The killed one served after 32 s in the first run. In the second it was still verifying its own log when the run ended.
- **A whole snapshot took 25 to 45 s,** much of it in filling the page cache. Snapshots now leave the cache as they are written.
- **1,430 members at a site took 18 to 33 s to connect,** 300 at a time. Each measures all seven replicas first. The load machine's tunnel was at 94% of its core, so this may not be the replicas' limit.

Two changes came first, since the runs could not be made without them.

| Change | Before | After |
|---|---|---|
| A snapshot stores an account relative to the one before it | 17 bytes an account, so two snapshots and the reserve would have filled the disk | 10.9 bytes. The benchmark's ids rise evenly; random ids of 11 digits would add about 3 |
| The benchmark's books keep only the accounts that were touched | over two minutes to prepare, and 14 GB | about 15 s |

We considered compressing chunks with zstd. Nearly all of the benchmark's opening balances are equal, so that would have flattered every figure, and it costs processor time where that binds.

## The second question

With the table verifier, short blocks and cheaper offers, what do the same machines carry of the whole target, with every answer checked? And is anything lost when their power fails under load?

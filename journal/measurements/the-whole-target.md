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

These are single runs of `d3b28b41`, a release build, with load machines of 5 cores (7 at one site). Every operation was signed and every transfer or offer had a reference of 32 bytes.
Each load machine replayed the whole log and compared every balance of its site's replica, which takes four to six minutes at 250 million accounts. **No answer was wrong or missing in any run.**

| Accounts; members | Load | Faults | Result |
|---|---|---|---|
| 250 million; 10,000 | **The whole target:** offers, 1,000,000 operations a second, for 6 s | none | **Missed by far.** The 5,972,714 operations took 42 s, so 140,000 a second. The worst site's p99 was 39 s. |
| 250 million; 10,000 | offers, 40,000 operations a second, for 100 s | one replica emptied, and later one killed | They served again after 18 and 19 s. The worst site's p99 over the whole run was 1,964 ms. |
| 20 million; 900 | transfers, 200,000 a second, for 60 s | the leader's power fails, and later that of all seven | None of 12,000,000 was lost. After the blackout, no site waited more than 6.6 s for an answer. |

Before the faults, the farthest site's median was 134 ms in the second run and 137 in the third, and the p99 of its median tenth of a second was 147 in both.
The bare probe beside the second run had a median of 124 ms there, and a p99 of 164 over 25 s. No replica took more than 22,296 MiB.
The disk that can lose its unsynced writes has only 8 GiB, which is why the third ledger is small.

## What binds

- **Members' messages, long before execution.** At 40,000 operations a second from 10,000 members, the leader's threads for members took 1.3 cores and its execution thread 0.4.
  Most members send one operation in a batch, and each operation brings an answer and a page of a feed. The runs with 900 members on one machine hide this.
- **The tunnels.** At the whole target a replica's tunnel was at 94% of its core. The bare probe then lost 2 to 4% of its datagrams, and its p99 was 195 to 391 ms. So these machines cannot show the target even with a perfect ledger, unless it sends far fewer packets.
- **Our own reaction made it worse.** Clients took late answers for failures and changed gateways 12,000 times, sending everything again. Ten seconds in, under 20,000 answers a second came back.
  Once new load had stopped, the backlog drained at over 300,000 answers a second. The send interval stays at 30 ms or less, however long the queue is.
- **A killed gateway's 1,400 members** waited up to 4.4 s. We did not trace that.

Not run: a killed or emptied replica at the whole target, and a rebuild that fetches a snapshot of this size. The emptied replica replayed the short log from the genesis each time. A snapshot of 100 million accounts was [fetched later, at 60,000 a second](../decisions/coming-back.md#a-large-rebuild-that-fetches-a-snapshot).

## The third question

Clients now send less often as their gateway gets busy, and stay with one that is alive. In the timed simulation that ends the collapse, but only these machines have shown the collapse itself.
What do they carry of the whole target now? Do a killed and an emptied replica come back under a heavy load? And how soon do 10,000 members connect after a blackout?

These are single runs of `97432a59`, on machines of the same sizes, with 250 million accounts and 10,000 members who sign offers and acceptances. Most of each replica's memory had been touched once beforehand.
Every answer and every balance was checked, and **none was wrong or missing.** The benchmark now puts a member's offers and acceptances into the same batches, as the client does, so not all of the gain is the ledger's.

| Load | Faults | Result |
|---|---|---|
| **The whole target,** for 10 s | none | **Still missed.** The 9,962,354 operations took 39 s, so 258,000 a second, against 140,000 before. The worst site's p99 was 33 s. |
| 200,000 operations a second, for 70 s | A replica is killed at 20 s, and another is emptied at 35 s | All were answered within 73 s. The two served again after 28 and 38 s. The worst site's p99 was 19 s. |

Beside the first run, the bare probe had a median of 126 ms at the farthest site. Its p99 was 125 to 231 ms by site, and it lost up to 1.1% of its datagrams. No replica took more than 22,455 MiB when we looked.

- **The collapse is gone.** Five sites changed gateways once between them. The other two did so 4,300 times, which we did not trace.
- **Before the faults,** from 4 to 15 s, the second run had a median of 173 ms at the farthest site, and the p99 of its median tenth of a second was 228 ms. Its first payments waited up to 2 s.
- **A catch-up costs the others seconds here.** Waits rose from under 1 s to 19 s while both replicas pulled blocks. The leader's tunnel was then at 97% of its core. It probably carries less than the 1 Gbit/s by which the replicas pace a catch-up.
- **Execution is next.** In the first run its rounds took 3.2 µs an operation, of which about half was processor time. In the second, the leader's execution thread ran for 38 s and waited 18 s for a core, while the tunnels took over two of the eight.
  We first guessed that it waited for a lock. Sixty samples of a follower's stack, taken in the five seconds before it was killed, had no lock among their seven commonest places, and fetching rows from memory came first.
- **Members took 24 s to connect** for the first time.

We did not run the blackout, nor faults at the whole target, which the cluster does not carry without them. The emptied replica again replayed the log from the genesis, so no snapshot of this size has been fetched.

## What would bind at ten times the size

That is ten million operations a second, 2.5 billion accounts and 100,000 members. These are calculations from the figures above, in the order in which each limit is reached.

| Limit | Reached at about | What it would take |
|---|---|---|
| One thread applies operations, at 1 to 1.5 µs for an offer or an acceptance | 0.7 to 1 million a second | Payment ids and offers belong to one payer, so they could be split by payer. Balances would then be next, at about 4 million. |
| The filters of payment ids fill, and each new id then needs the disk | 13 minutes at a million a second | Ids that name their creation time, which need no search |
| Every replica receives every byte | 1.8 million a second on 1 Gbit/s | Links of 10 Gbit/s |
| A member's message costs its gateway 50 to 100 µs | 14,000 members at each gateway, who send every 100 ms, take 7 to 14 cores | Gateways that are not voters |
| The history grows by 112 bytes an operation | 10 TB a day at a million a second, on every replica | A history that is split among machines |
| One machine holds the state, and one thread writes its snapshot | 200 GB, and over four minutes for a whole snapshot | Several threads for snapshots, and then ledgers that are split by account |

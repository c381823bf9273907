# From the baseline to the floor, and to a million a second

**Summary:** One sync a block, fewer wake-ups, a beat that slows with the load, and link-time optimisation.

**The problem.** [The baseline](baseline.md) waited 128 ms at the worst site against a floor of 115, used 1.8 cores a replica
at peak, and carried 580,000 transfers a second at most.

The figures here are single runs of 8 to 30 s on a 32-core AMD EPYC VM that ran nothing else. Its host did, and that shows: the same
build gave a p99 of 124 and of 139 ms, in step with the time that the VM's CPUs waited for the host's. So we steered by the
median and by CPU. The repeated comparison is in [performance](../../docs/performance.md).

## At peak, the cost is waking up

We expected hashing and signatures at the top of the profile. They were about 5% each. Going to sleep and waking another thread was
27%, and each wake-up on a transfer's way also adds to its wait.

| Step | Median at site 6, ms | A follower's cores |
|---|---|---|
| Before | 123.2 | 1.67 |
| One sync for a block and its header; no wake-up for a batch or a late vote | 121.2, 121.9, 122.2 | 1.52 to 1.65 |
| Blocks cut on the farthest gateway's beat | 121.3, 123.2 | 1.56, 1.57 |
| One thread for members, who linger less ([edge](../decisions/edge.md)) | 120.8, 121.3 | 1.38, 1.40 |
| Link-time optimisation | 120.5, 120.6 | 1.30, 1.31 |

- **One sync, not two.** The design syncs a block while it executes, and its header afterwards. But a block of 120 executes in
  about the time of a sync, so the second sync mostly waited for the first. A block now waits up to 2 ms for its header. Disk
  operations fell from 16,600 a second to 11,800, and the time from a block's arrival to its vote from 2.2 ms to 1.6.
- **Patience.** Under load the protocol's thread wakes for each parcel anyway, so a batch, a vote for a block that is already
  certified, or news from the archive no longer wakes it: 3,700 wake-ups a second became 2,300.
- **The beat.** A transfer was batched twice, into a parcel and into a block. The leader now cuts a block when the worst site's parcel
  arrives. By arithmetic that saves that site half a millisecond on average. **We could not see it** above the host's noise. It
  stays because it also halves the parcels of every site that has time to spare.
- **A shorter beat lost.** Blocks every 1.5 ms gave a median of 122.0 and cost 0.1 core more.
- **Link-time optimisation** was the surprise. A thread that sleeps 2,000 times a second runs from cold caches, so less code is less
  wait. `lto = "fat"` took 271 s to build; `"thin"` with one codegen unit took 185 s and did as well (1.27 cores); `"thin"` alone took
  105 s (1.33 cores). Plain release took 66 s. We pay the two minutes, and give the tests a profile of their own.

The target of one core a follower is missed on this machine. [The tail](tail.md) goes on from here, and finds that the host was not
to blame for all of it.

## At a million a second, the cost is small blocks

With a block every 2 ms the cluster carried about 700,000 a second, on a RAM disk too, and blocks queued for execution. A block of
2,000 is too small to share among threads, and shares few nodes of the state's tree.

| Offered 1,000,000/s | Carried | Worst site's p99, ms |
|---|---|---|
| A block every 2 ms; members send every 16 ms | 686,000 | 8,660 |
| The beat slows with the load, to 16 ms here | 716,000 | 8,123 |
| And members send every 35 ms | all | 227 |
| The gateway sets that pause itself; 30 s | all | 583 |
| With link-time optimisation; 30 s | all | 182 |

We had guessed that larger blocks alone would do it. They took the protocol's thread from 0.22 cores to 0.10 and the peers' from 0.15
to 0.11, but the machine was still short of CPU, because 900 members' messages cost as much as before. Only both together fit. (The
second row was also the first heavy run on a fresh VM, with 8% of its samples clearing new pages, so it may understate the beat.)

**It is near the edge.** Two things set the p99 of the worse runs: the first seconds, in which the load starts at its full rate on a
cold cluster, and one spell about 16 s in, which we take to be the second snapshot with the log's compaction. We did not confirm that.
An open loop at 80% of capacity needs four seconds to work off each second that it loses.

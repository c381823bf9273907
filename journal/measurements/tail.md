# Where the last five milliseconds go, and whose the tail is

**Summary:** Indexes are written and files freed a little at a time, freed memory is kept, the log writes over zeros, and senders write to their own sockets.

**The problem.** Over ten minutes at peak the worst site's p99 was 129.1 ms and its p99.9 159.9, against targets of 125 and 140. We
had [blamed the host](speed.md) without looking. That was about right for the p99. It was wrong for the p99.9.

Unless stated, the figures are from 32-core AMD EPYC VMs that ran nothing else, on hosts that did. *Steal* is the time that all the
VM's CPUs together waited for the host's, over a whole run.

## Following one transfer

`experiments/stages/trace.patch` notes when each piece of work passes, and `stages.py` follows every batch of site 6 through the
replica whose vote came fourth. Medians in ms beyond the network's delay, three runs of 10 s each, taken in turn, without link-time
optimisation:

| | Before | After |
|---|---|---|
| Waiting for the parcel to be sealed | 1.13 to 1.15 | 1.12 to 1.13 |
| Three ways through sockets and the proxy | 0.90 to 0.92 | 0.61 to 0.63 |
| Cutting, and the hand-overs between threads | 0.31 | 0.29 |
| Execution | 0.57 to 0.58 | 0.58 to 0.59 |
| The sync | 0.66 to 0.68 | 0.39 to 0.42 |
| From the sync to a signed vote | 0.14 | 0.12 |
| From the fourth vote to the answer | 0.16 to 0.17 | 0.16 to 0.17 |
| Member to gateway and back, with the load generator | 0.9 | 0.9 to 1.0 |
| **The wait** | 120.3, 120.4, 120.3 | 119.7, 119.7, 119.8 |
| **Its p99** | 122.8, 123.2, 122.8 | 122.1, 122.0, 122.3 |
| A follower's cores | 1.45, 1.44, 1.44 | 1.37, 1.37, 1.38 |

## The p99.9 was ours

The slow spells came at the same seconds in every run, on all replicas at once, since all keep the same history. With the data in
RAM the long ones were gone. There were three causes.

- **Sealing the history's index**, every 15 s: it was written as fast as the disk took it, and the log's syncs waited 20 to 40 ms. A
  slice now goes for each 64 KiB appended, and at each tick. A fixed pace would have been too slow for some load.
- **Removing files**, after each snapshot. This file system tells the device of freed blocks at once. In `disk.py`, on a shared
  machine, removing seven files of 40 MiB held a sync for 47 ms; cutting them down by 4 MiB at a time for 10, by 1 MiB for 4.8, by
  256 KiB for 4.3. The [shredder](../../crates/node/src/snapshots/shredder.rs) takes 512 KiB. It leaves alone a file that someone has
  linked elsewhere. Reusing the files would spare the device even that, but see [the log](../decisions/log.md) for what it costs.
- **One page fault.** While a snapshot was saved, execution took 10 to 30 ms over a block. We suspected the lock on the state. But the
  slow rounds had either 8 to 20 ms of CPU and a *single* fault, or no CPU at all, presumably behind a thread that had. The allocator
  had given the last snapshot's memory back, and a huge page is that slow to come again in a VM. With purging off there was no such
  round in two runs of 53 s. Without huge pages there were still rounds of 10 ms, and more CPU. The allocator now purges every ten
  minutes. **The price** is 40 MiB at peak (50 with 30 million accounts), and that what an overload took is held for as long.

## The p99 is mostly the host's

Its slowest hundredth is spread over every stage that wakes a thread, with the data in RAM too, and it follows the steal: see below. All that
we can do about it is to wake fewer threads.

| Tried | Gain | |
|---|---|---|
| The log's file grows in strides of zeros | 0.27 ms; in `disk.py`, 28% fewer disk operations | kept |
| `O_DIRECT`, or with `O_DSYNC`, on top of that | none: 0.20 to 0.22 ms against 0.21 to 0.22 in `disk.py` | |
| Senders write small frames to the socket themselves | 0.2 to 0.3 ms, and 0.04 cores | kept |
| A vote goes first to the worst site | 0.1 ms | kept |
| No wake-up of the log for a certificate | with the zeros and that order, 0.03 cores in all | too little |
| Short scheduler slices (`sched_setattr`) for the urgent threads | none: medians of 120.5, 120.0, 120.2 against 119.9, 120.0, 120.0 | |
| No vote to a gateway that five others reach first: `fewer-votes.patch` | 0.05 cores, and no wait | not worth the spare votes |

We had rejected [zeros](../decisions/log.md) for 0.1 to 0.2 ms when they meant recycled files. Laid down by the write that crosses a stride, they need no
second file, and recovery only has to tell them from a torn tail. And [one thread](../decisions/threads.md) for the protocol and its sockets had been
slower, so we expected little from the direct writes. Reading still has its own thread.

## Before and after

`05ba69b` and this work (with the other changes of the same hours), in turn, 60 s each, as released:

| | Before | After |
|---|---|---|
| Median | 120.5, 120.4, 120.1 | 119.9, 119.5, 119.4 |
| p99 | 127.9, 125.9, 125.1 | 125.8, 121.7, 121.9 |
| Steal, s | 97, 54, 35 | 70, 9, 8 |
| p99.9 | 143.2, 150.3, 156.1 | 129.7, 123.2, **187.4** |
| A follower's cores | 1.31, 1.31, 1.30 | 1.28, 1.27, 1.23 |

The old build met more steal, so this overstates the gain in the p99: the first table's 0.8 ms is the fair figure. One run of ten minutes,
with 435 s of steal, gave a median of 119.5, a **p99 of 127.2** and a p99.9 of 135.8. The first target is still missed on such a host.

**Not explained.** The 187.4 came from stalls of up to 100 ms, 5 s apart. The ten minutes had five like them, four in a row, and the
disk took 140 to 330 MB in the half second around each. The spacing suggests the kernel's write-back, but they follow no period of
ours, and we know of no file that a replica leaves unwritten. We saw none in the old build's runs, which were fewer and shorter.

## One core a follower

A longer beat comes close. One run of 10 s each, with almost no steal:

| `tuning.block_interval_us` | Median | p99 | Leader's cores | A follower's |
|---|---|---|---|---|
| **2000** | 119.3 | 121.2 | 1.28 | 1.15 |
| 3000 | 120.1 | 122.5 | 1.09 | 0.97 |
| 4000 | 120.6 | 123.4 | 0.96 | 0.85 |

These runs end before the first snapshot. Runs of 20 s in turn, on a crowded host, do not:

| | 2000 | 3000 |
|---|---|---|
| A follower's cores | 1.24, 1.26, 1.10 | 1.11, 1.08, 1.08 |
| p99 | 139.4, 128.0, 150.2 | 135.7, 137.3, 137.9 |
| Steal, s | 102, 39, 222 | 97, 132, 166 |

So 3 ms does not reach the target either, and costs over a millisecond on a quiet host: the default stays. These runs are also the
plainest sign of whose the p99 is. The same build gave 121.2 with no steal, and 150.2 with 222 s of it.

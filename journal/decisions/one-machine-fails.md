# One machine that lags, hangs or is rebuilt

**Status:** current.

**Summary:** Only an overload is slowed for a straggler. A replica whose executor or disk has hung for 200 ms stops serving and hands over. Bulk takes what payments leave of a link. A national rebuild takes about four minutes by arithmetic, and has not been run. With seven replicas on one disk, a rebuild at the daily peak still misses its target by seconds.

At the everyday peak nobody may wait over 600 ms, whichever one machine fails. Unless stated, figures are the longest wait in the timed simulation (`cargo test --workspace --test scenarios one_failure -- --nocapture`),
with 120,000 operations a second of about 210 bytes, on links of 1 Gbit/s. Real processes ran on a busy machine, with their data on a tmpfs, and every answer was right.

## Machines that hang

A dead machine was already within the target: 228 to 290 ms by site, and 317 to 394 if it falls silent. One that only its members reach takes 424 and 512. But no test had let a part of a machine hang while its heartbeats went on.

| What hangs | At the leader, before | After | At the farthest gateway, before | After |
|---|--:|--:|--:|--:|
| The executor | 2,130 | 416 | 888 | 466 |
| The log | 848 | 329 | 860 | 280 |
| The history | 2,028 | 462 | 887 | 304 |
| The whole disk | 848 | 335 | 858 | 276 |

A gateway waited until it was half a second behind, and a leader until it had been slow for a second. Both delays exist to ride out hiccups. But a move costs members only 100 to 200 ms, so waiting longer than that for a worker that does nothing cannot pay.
A replica has now [hung](../../crates/replica/src/health.rs) if most peers are prompt, and one of these has lasted 200 ms:

- Its executor has finished nothing, and a majority has certified a later block. So a block that is slow everywhere, such as a day's close, moves nobody.
- Both its log and its history are stuck. The log alone delays no member, and the history alone may be in a long sync on all replicas at once.
- A worker's queue is at its bound. That counts at once if a later block is certified.

On real processes, [a script](../../experiments/members-failures/hang-disk.py) held one replica's log and history in their system calls for 4 s. Each figure is one run, at a third of the peak.

| The longest wait for an answer; for an event of a feed, ms | Before | After |
|---|--:|--:|
| The farthest gateway's disk hangs | 1,077; 3,152 | 328; 457 |
| The leader's | 1,056; 3,185 | 511; 462 |

The benchmark had not counted a feed's wait: a reaction was timed from when its payee read the offer. It now reports `event_max_ms`.

**Still over the target:** feeds wait 1.3 s for a history that hangs alone, until its queue is full. Members wait 2.3 s at a gateway whose protocol thread alone is stuck.

## A replica that lags

The leader slowed to four fifths of a straggler's pace. Near capacity that is less than members send, so the queue grew for as long as a catch-up lasted. We take that for the 19 s on separate machines.

| The others' longest wait at 90% of capacity, ms | Before | After |
|---|--:|--:|
| A follower can do 96% of the load, for 10 s | 558 | 112 |
| An equal replica is 2 s behind | 1,103 | 113 |

| Option | |
|---|---|
| No brake | Under a lasting flood an equal replica would never catch up, and the flooder can well spare a fifth. |
| Brake only while the leader's queue stands | The brake makes a queue itself. Releasing it to find out takes longer than the harm. |
| **Never go below 1.25 times the load last carried with no queue** | Every replica measures that, so a new leader knows it. |

## Rebuilding at the national size

The log takes 66 MB/s of a link's 125. The snapshot of 250 million accounts has 2.5 GB. Times are scaled from real rebuilds of 30 million accounts, on 16 cores.

| Step | Measured | At 250 million | What binds |
|---|--:|--:|---|
| Load the genesis | 1.9 s | 16 to 30 s | cores |
| The peers write a sealed snapshot | | 20 to 35 s | one thread |
| Download it | 2.2 s, and 4.8 before | 21 s, and 40 before | the link, and before that one thread's checks |
| Its seal is certified | | 50 s after its block, meanwhile | the rules |
| Load it | 1.4 s | 12 to 25 s | cores |
| Catch up the 62 to 81 s since its block | | 78 to 101 s at the link's rate; 103 to 135 s if execution does 1.6 million a second | |
| In all | | 156 to 246 s | |

Four things in the code could not work, or cost a minute:

- **It fetched for ever.** The gap that is worth a snapshot followed the state at boot, which for an emptied replica is the genesis. In a ledger that had grown since, four seconds of log were worth one, and a load takes longer.
  In a scaled scenario it installed three snapshots in 25 s, and now one.
- **It could not keep up once it served.** The copy of old history took half of its link, beside a log that takes 53%. Sources likewise gave bulk half of theirs, beside copies that take 45% or more. Both now [share one rule](../../crates/replica/src/bulk_pace.rs). That is tested by itself, and was not timed in a cluster.
- **The brake,** as above.
- **One thread checked the snapshot's chunks,** at 60 MB/s.

The estimate leaves out a seal that the replica must sweep while it catches up, and assumes an execution rate that no catch-up has shown yet. On a quiet machine without AVX-512 IFMA, one of three replicas did about 1.1 million signed operations a second, its start and its return to Raft included. At that rate a national catch-up would take over ten minutes.
We guessed that the 1 MiB which it may have in execution was the limit. [With 4 MiB](../../experiments/wider-catch-up.patch) it served after 3.23, 3.48 and 3.53 s, against 3.56, 3.69 and 4.89 (8% steal). That twentieth is not worth four times the memory.

## The daily peak on real processes

These are the scorecard's cases at `0e1df424`, on a quiet 32-core machine without IFMA, with data on its disk. Half of the runs had that patch, which none of these cases but `rebuild` could reach, and `rebuild` ran without it.
Steal was at most 4%, and no answer was wrong or missing. Times are in ms.

| Case | Longest stall (target) | Longest wait (target) | Longest wait of a feed | Worst site's p99 (target) | A follower's cores |
|---|---|---|---|---|--:|
| `killed` | 261, 274, 281 (230) | 439, 460, 496 (350) | 396, 427, 450 | | 2.7 |
| `silent` | 292, 322, 322 (280) | 456, 522, 525 (420) | 457, 481, **633** | | 2.7 |
| `three-down` | | 262, 264 | 291, 292 | 253, 254 (210) | 3.8 |
| `loss` | | 376, 388 | 428, 487 | 296, 329 (140) | 2.8 |
| `rebuild` | 221 | **8,842** (400) | **8,925** | 8,460 (160) | 2.7 |

**Every case misses the scorecard's target, and two exceed 600 ms.** A killed leader's stall has a floor of 202 ms. With ample cores the simulation's longest wait is 290 ms, so about 170 of the real one is work or waiting for a core. We did not trace that further, nor `three-down` and `loss`.

**What stood in the way of `rebuild`** then was the leader's executor, when seven replicas share 32 cores. Two more runs, on a tmpfs and a machine with no idle core, had waits of 4.3 and 4.0 s, so the disk alone does not explain it. In one we sampled the leader twice a second.
The load is 255,000 of its units a second, since details count as transfers. Its own executor allowed 230,000 to 380,000 before the fault, and set the rate in 11 of the 14 samples in which the queue then stood. The other three were the brake, at its new floor or above.
So a rebuild's extra work on the same cores takes the cluster below its load, and the queue falls on the largest members. At 50,000 operations a second on links of 400 Mbit/s, the others waited at most 208 ms, before these changes too.
Replicas with cores of their own should not show this, but that has not been run. With the leader's deeper pipeline and data in memory, one run had a p99 of 161 ms and a longest wait of 388. What remains is [the shared disk](../measurements/seven-replicas-on-one-disk.md).

## One member fails

[These traces](../../experiments/members-failures/run.py) ran on real processes, at 20,000 payments a second with details. With no failure the others' p99 was 127 to 131 ms.

| The member | The others' p99 in the worst second | Their longest wait |
|---|--:|--:|
| Gets a third of the offers, reads no feed for 8 s, has about 35,000 expire at one moment, and accepts them late | 156 ms | 182 |
| Repeats old ids at 40,000 a second for 8 s | 159 | 175 |

Neither needed a change. The repeater itself was answered at only 5,000 a second.

A flood of 2 KiB details on an unconfigured link did need one. The others' p99 in its first second:

| Option | ms |
|---|--:|
| As it was | 403 |
| **The gateway forwards what 1 Gbit/s can spread** | 132 |
| That, and copies may take detours | 132 |
| That, and the leader paces its blocks too | 147 |

A fixed pace would waste a faster link, so it is at least 1.25 times what the gateway has forwarded over the last two seconds. That probe has a price: over ten seconds of an unlimited flood on 1 Gbit/s, the others' p99 was 279 ms.

## The protocol's CPU time

We expected copies and repeated hashing to explain what details cost. A profile at 50,000 operations a second does not bear that out. The protocol's and peers' threads take a quarter of a replica's time, and no function has over 1.1% of it.
The kernel has the largest part, at 4.5%. TLS has 1.1%, BLAKE3 0.8% and the votes' signatures 0.7%. So the cost follows the number of messages, and nothing was changed.

# Between a member and its gateway

**Status:** current.

**Summary:** One thread serves members, and the gateway tells them when to batch.

**The problem.** At 60,000/s a follower took 1.5 cores against a target of 1.0, and 0.6 of that went to the threads that
serve members. At 1,000,000/s the machine ran out of CPU unless the benchmark was told by a flag to batch, which no real
client would be. In both, the cost is per *message*: 900 members drawn by Zipf's law mostly send one transfer at a time.

All figures are from a shared 32-core virtual machine. The variants in one table ran **at the same time**, so that they met the
same noise, each as one gateway's share of the load: `kestrel-lab bench --replicas 1 --wan none --members 130 --rate R`.
Each cell has two runs.

## How many threads

| At 8,500/s, `tuning.client_threads` | Cores | Wake-ups/s | p99 wait, ms |
|---|---|---|---|
| 3 | 0.57, 0.55 | 8,280, 8,650 | 3.9, 3.5 |
| 2 | 0.51, 0.48 | 6,510, 7,040 | 3.9, 3.5 |
| **1** | 0.39, 0.36 | 4,030, 4,520 | 4.0, 3.5 |

**A wrong guess.** We blamed work stealing, and built runtimes of one thread each with connections dealt among them, for the
server and the load generator: `experiments/edge/dealt-runtimes.patch`. On seven replicas at 60,000/s, in single runs one after
another, three such threads took 0.54 cores, three that steal took 0.57, and one alone took 0.39. The load generator and its
pacer took 3.3 cores when stealing, and 3.2 to 3.5 when dealt. What costs is the *number* of threads: at this rate each of
three has gone to sleep before its next message comes, while one is often still awake.

So there is one, and a setting for more. Handshakes and the admin port moved to threads of their own, so that no transfer
waits behind them. **The price** is that reads, feeds and JSON share that thread with transfers. With 900 feeds and 20,000
reads/s on top of the peak it used 0.57 of a core.

What is left is mostly the kernel's. Over 70% of the thread's samples are inside system calls, and no function of ours
reaches 1%.

## When a client waits

A request used to wait if another had left in the last 0.5 ms, and Tokio's timer rounds that up to 1 ms or more. For most
members this bought nothing: the second request waited, no third came, and it left alone. Now a client lingers only while
its requests *keep* coming faster than one for each linger.

With no linger at all, the runs above gave the same CPU (0.38, 0.37) and the same p99 (3.9, 3.4). We keep it for a member that
submits in a tight loop, whose first requests would each leave alone; that case was not measured.

## Who decides to batch

| Signal | |
|---|---|
| The client's own rate | A member at 150/s looks the same whether the cluster takes 60,000/s or a million. |
| The gateway's transfers a second | One member's burst, which arrives in full batches, would slow all the others. |
| The gateway's messages a second, or its CPU | Falls when the members obey, so it needs a controller, and can swing. |
| **The messages that it would get if nobody waited** | Each member's rate, up to 2,000/s, summed. It does not depend on the advice. |

Only the last was built. Every response carries `pace_us`: nothing up to a demand of 12,000 messages/s, then 0.5 ms for each
further thousand, up to 30 ms. Those numbers were set so that the peak gets none and a million a second gets the most. On a quiet
machine that rate had held with a fixed linger of 35 ms, and collapsed with 15.6. The pace is part of the measured wait, and
the benchmark reports `pace_ms_max`.

| At 150,000/s | Gateway's threads | Clients | Pacer | p99 wait, ms |
|---|---|---|---|---|
| Three threads, a fixed 15.6 ms | 0.45, 0.45 | 0.57, 0.65 | 0.20, 0.24 | 26, 22 |
| One thread, paced at 30 ms | 0.25, 0.22 | 0.41, 0.42 | 0.20, 0.22 | 39, 37 |
| And no wake-up for a request that must wait anyway, drafts made at their usual size, and a pacer's tick of 0.67 ms | 0.24, 0.21 | 0.37, 0.37 | 0.12, 0.11 | 38, 36 |

**It is open loop.** A gateway with cores to spare still asks for 30 ms at that demand. And after a stall, the backlog looks
like demand for 50 ms: on an overloaded machine we saw up to 5 ms asked for at 60,000/s.

**A mistake.** The pacer's tick was meant to grow with the rate, and for a few commits it shrank instead. At 8,500/s it bunched
rows into milliseconds, and the gateway's CPU looked a quarter lower than it is. The count of wake-ups gave it away. The tick is
now 100 µs up to 100,000/s and 1 ms at a million, so at 150,000/s it saves less than the last row shows.

## Not built

- **Skipping the route's upkeep** for ordinary messages. It is about 8% of a client's samples at peak, but lies in the logic that
  notices a dead replica.
- **Shorter answers on the wire.** All varint coding, requests included, was about 4% of the generator's samples at 600,000/s.
- **One wake-up for a block's answers** needed no code. Tokio's multi-threaded runtime, even with one worker, makes a system call
  only if that worker is asleep.

## A crate of its own

The edge shared a crate of 21,000 lines with the replica's threads, and reached them through 38 methods that read the dispatcher's fields. It is now `kestrel-edge`, above `kestrel-net`, and can import nothing of the threads, the settings or the peers.
It sees the replica as three traits with 16 methods: to submit, to read and to follow. What both sides share, such as admission control and the meters, is handed to it once.

The traits are dynamic, so that the edge compiles once and by itself. That costs an allocation for each barrier and each inspection, and an indirect call for each batch. `Gateway` keeps its small helpers, so no caller changed.

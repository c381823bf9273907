# A cheaper way through the replica

**Status:** current.

**Summary:** Blocks of 4 ms, small blocks run to completion, coalesced votes and a beat for members' sockets take a follower from 1.31 cores to 0.74 at peak, for about 2 ms of p99. The targets of 0.6 cores and 123 ms were missed.

**The problem.** At 60,000 transfers a second a follower took 1.56 cores, and the new digest saved only 0.25 of that. Most of the rest does not depend on the size of a block or a message.

**The roofline**, from the primitives that were timed for the design on this kind of VM. Waking a thread costs 26 to 39 µs, a TCP message 7 to 10 µs if it wakes nobody and 53 to 61 if it does,
a sync 80 µs, a signature 20 µs and its check 50. A block's system calls, signatures and unavoidable wake-ups come to about 450 µs, or 0.11 cores at 250 blocks a second. A gateway's members' messages and their
answers need about 0.1 cores of TCP, the transfers themselves 0.05, and an idle replica takes 0.1. That is about 0.36 cores.

## What each change gave

`kestrel-lab bench` with its defaults for 7 s, on a quiet 32-core EPYC VM, three rounds in alternation with the start. Each row adds to the one above. [`experiments/datapath`](../../experiments/datapath) has the switches and the script.

| | Busiest follower's cores | Worst site's p99, ms | Wake-ups a second |
|---|---|---|---|
| The start, `66949ec` | 1.56, 1.57, 1.51 | 125.3, 126.7, 128.4 | 11,200 |
| The keyed digest | 1.22, 1.31, 1.31 | 121.8, 123.0, 123.4 | 12,300 |
| Blocks of 4 ms | 0.93, 1.02, 1.01 | 123.9, 124.2, 124.4 | 9,300 |
| Small blocks run to completion | 0.90, 0.94, 0.93 | 123.6, 123.8, 125.2 | 6,800 |
| Coalesced votes | 0.87, 0.89, 0.90 | 123.6, 123.8, 123.5 | 6,500 |
| The beat | **0.74, 0.76, 0.73** | 124.8, 125.6, 124.5 | 4,300 |
| Four threads for members, always (lost) | 0.89, 0.91, 0.92 | 124.4, **197.0**, 125.0 | 7,400 |

What is left, as the mean over the replicas: members 0.29 cores, peers 0.20, the log with execution and signing 0.19, and the history 0.04. The runs at higher rates did not fit the time, so none is reported here.

## The interval

4 ms at all times failed two fault scenarios: with three replicas down the worst site was 11.6 ms above its floor where 10 are allowed, and after a failover 142 ms where 140 are. So the interval is relaxed only while every replica serves.
The price is that the CPU time at peak goes up again while one is down. An interval that the operator sets is used as it stands.

## Running to completion

The protocol is behind a lock, and the thread that brings an event runs it: flat combining. Two things differ from the trial.

- The trial executed a block on the thread that reads the peers' sockets. A block that takes unexpectedly long would then hide the leader's heartbeats on all replicas at once, and cause an election. The log's thread has to be woken anyway, and waits for the header anyway, so it executes instead.
  It does so only if it is idle, and if bytes have lately cost so little that the block should take under 1 ms. Signed batches thus move to the execution thread by themselves.
- A condition variable cannot have its deadline moved without waking its sleeper, and every block moves the deadline. The protocol's own thread sleeps on a `timerfd`.

It gave 0.06 cores, which is less than we expected from 2,500 fewer wake-ups. Finalising a block and logging a certificate wake nobody. The history is still appended at once: delaying it would have saved about 0.01 cores by our estimate, and feeds would lag.

## Votes

A vote is held for as long as it still arrives 3 ms before the one that completes the majority, less the voter's own time for a block. Of the late ones the first is never held, so the loss of one follower costs no more than before, which a scenario checks for each follower.
The loss of two at once can cost up to 14 ms more. In the simulator a block takes 35.5 writes in the cluster, where its parcels, appends and votes are 54.

A replica already verified only the votes that its certificate needs. The trial's skipping of checks was not taken, since every stored certificate must verify, and nor was batch verification, which accepts signatures that the strict check of a receipt refuses.
The library's AVX-512 back end, which `--cfg curve25519_dalek_backend="avx512"` compiles in and which is chosen at run time, takes a strict check from 48.7 to 29.8 µs in a loop. The table above is without it.

## The beat

The trial stopped the whole members' thread between beats, so every read waited. Here a connection that only submits is moved to a poller of its own, and the others are watched as before. A sweep ends when the runtime's last thread parks, and the parcel leaves then.
It adds about 1 ms to the p99, presumably because a message now waits for the whole sweep. Two costs remain:

- A connection's first read after a minute without one may wait for a beat.
- A ping on a `Submit` stream waits too. A client takes the least of five, so its gateway looks about 0.7 ms farther than it is, and it may move to a spare that is as good to within that noise.

## Columns

A batch of transfers, identified payments, offers and accepts may have a column for each field, and its answers may be one run. The gateway turns columns into the same `Request`s as rows, so signatures, ids and the log know nothing of them.
The trial encoded the log's bytes straight from the columns, which would have been a second encoder.

The nanoseconds for each request, to convert, encode and decode it and its answer at both ends, from `cargo run --release --example columns`. These are the least of 50 rounds, with the test profile and the system's allocator on a loaded machine.

| Requests in the batch | Transfers: rows, columns | Offers with references: rows, columns |
|---|---|---|
| 1 | 775, 1,110 | 1,329, 2,002 |
| 4 | 466, 351 | 941, 716 |
| 8 | 439, 255 | 910, 506 |
| 32 | 362, 151 | 961, 326 |
| 1,024 | 426, 88 | 1,066, 203 |

The Rust client packs from 8 requests on, and only once a pong has said that the replica can read columns. The gain in a whole cluster has not been timed.

Summarising each batch once as it is decoded was not built. The trial gave 15% of the protocol's thread, which is under 2% of a replica at a million a second.

# Who waits for whom inside a replica

**Status:** partly replaced by [senders that write to their own sockets](../measurements/tail.md), and by [running small blocks to completion](data-path.md).

**Summary:** A plain thread for the protocol, apart from its sockets, with locked queues in place of channels.

**The problem.** At peak a follower handles about 500 blocks a second, and for each it syncs, executes, signs, and
sends and receives six votes. That work is small. We expected the cost to lie in getting it from one thread to the
next, and `perf` agreed: a follower at 5,000 transfers/s costs nearly as much as one at 60,000 (both about 0.5 core),
and over half of its samples are system calls, mostly going to sleep and waking up. Each wake-up on a transfer's way also
comes out of the 10 ms between the floor and the target.

All figures here are from a 32-core virtual machine that others were loading heavily (load average 40 to 70). Compare
within a table only.

## How the protocol's thread waits

It must wake for each event, and on time for each block. `experiments/wake-ups` sends events at random and asks for a
deadline every 2 ms. Two runs, medians:

| Events/s | | CPU, both ends | Event seen after | Deadline met after |
|---|---|---|---|---|
| 200 | a locked `Vec` and a condition variable | 2.6%, 2.2% | 22, 21 µs | 110, 95 µs |
| | a crossbeam channel | 2.8%, 2.8% | 21, 31 µs | 95, 101 µs |
| | a Tokio task | 1.8%, 1.6% | 19, 16 µs | **993, 993 µs** |
| 6,000 | a locked `Vec` and a condition variable | 17.8%, 19.6% | 11, 15 µs | 71, 76 µs |
| | a crossbeam channel | 21.5%, 11.9% | 19, 11 µs | 82, 73 µs |
| | a Tokio task | 20.1%, 17.0% | 35, 15 µs | 147, 137 µs |

Tokio's timer is a millisecond late whenever nothing else wakes it, and a transfer meets two such timers. So the
protocol has a plain thread.

We had guessed that crossbeam's spinning would cost CPU. The runs do not show that. The `Vec` stays for a reason that we
found later. The API serves a read at once if the archive has reported its height, relying on execution having been told
of that height first. Other rules rely on the opposite order. The simulator queues all of a round's jobs at one instant,
so it could never see either race. With locks, the server can do the same: it holds every worker's queue while it fills
them.

## One thread or two for the protocol and its sockets

Every vote crossed from the socket thread to the protocol's, and back ([the way back](../measurements/tail.md) has since gone). The alternative is to run the protocol as a task
on the socket thread, with a `timerfd` for precision: `experiments/wake-ups/one-thread.patch`, for commit b60dbcb. That removes six wake-ups
from a transfer's way, so we expected it to win on both counts. We ran both builds *at the same time*, so that they met
the same noise, each as `kestrel dev --wan --traffic 5000`, three times:

| | A follower's CPU | The leader's | Mean wait at site 6 |
|---|---|---|---|
| Two threads | 60%, 38%, 42% | 72%, 45%, 50% | 119.2, 126.6, 124.1 ms |
| One thread | 53%, 34%, 36% | 62%, 39%, 43% | 119.5, 127.7, 125.8 ms |

One thread saves 9 to 14% of the CPU, and was slower in every run, by 0.3 to 1.7 ms. Our reading is that signatures and
socket calls, which used to overlap, now wait for each other. It also needs Linux. The wait is the number that matters,
so there are two threads. Where CPU is dearer than a millisecond, a longer `tuning.block_interval_us` cuts all of these
costs together.

## What else is kept apart

- Members are served by a runtime of their own, so no vote queues behind a request.
- TLS handshakes, on either port, and the admin port have another. Anyone can ask for one.
- Snapshots and history have their own connection to each peer, and give way after every 128 KiB.

An idle follower still costs 2.8% of a core and the leader 4.1%, nearly all of it the pulse that each replica sends to
each other every 30 ms. That is the price of noticing a dead leader within 150 ms.

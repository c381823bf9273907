# A loop on each lane in place of a task for each stream

**Status:** current.

**Summary:** A lane serves its open `Submit` streams and feeds of events in groups, in one task. Events are pushed to their readers once, and leave with the next response.

**The problem.** After [the framer](member-lanes.md), one gateway's share of the national load still took 2.8 to 3.3 cores in the `clients` and `reads` threads, against a floor of 0.9.
A message woke three tasks, an answer two and a page three on two runtimes. Each page searched every block since the last one, and seldom shared a write with an answer.
The profile was flat: no function but the signatures' arithmetic and `memmove` took 3% of the lanes' time.

## What was built

| Part | What it does |
|---|---|
| [The loop](../../crates/edge/src/port/lane/mod.rs) | Whatever has news for a connection queues it for input or for output. The lane takes 32 at a time through each step, with one check of signatures and one lock on admission. |
| [The stream's task](../../crates/edge/src/port/streams.rs) | It opens the stream through tonic's ordinary handler, lends it to the lane, and gets it back for a large message, a page that needs the history, and the end. |
| [Event queues](../../crates/edge/src/service/event_queue.rs) | A block's events are copied to their live readers once. They leave with the connection's next response, or else in the member's turn as before. So none waits longer than it did. |
| [Credit](../../crates/edge/src/port/credit.rs) | A stream draws a sixteenth of the caller's smaller window from `h2`, up to 64 KiB, in place of 4 KiB. |

The loop is the only way in which a `Submit` stream is served. It replaces the stream's own `select!`, its channel and timer, the task that grouped signatures, and tonic's codec.

## Options

| Option | Verdict |
|---|---|
| The trial's reactor: its own thread and poller, which adopts every socket | Not built. Strangers, HTTP/1.1, the beat and the measuring of sockets would each have needed a second form. |
| **One task on the lane's runtime, with two wakers for each connection that only queue it** | **Chosen.** The socket, TLS, the leases and the quanta are the code that all connections use. A line moves to another lane by being queued there. |
| A second token bucket on the lane | Not needed. The lane charges the member's own budget, and a debtor's line waits in that budget's queue, in a task that then serves it alone. |
| Events wait 60 to 100 ms for a response to ride on, as in the trial | It made a whole payment 80 ms slower. |
| Events straight from the final block, before the history has it | Not built. It would gain about a millisecond, and needs a second check of revocations. |

## Results

These are three alternated runs of `eb6af5a0` and `b004b200`, on an EPYC with 32 cores and no IFMA, with a million accounts. The commands are those of [the last attempt](member-lanes.md#results).

| | Before | After | Target |
|---|---|---|---|
| One gateway: cores of `clients` and `reads` | 2.82, 3.33, 3.17 | 2.11, 2.25, 2.20 | 1.2 |
| Thousands of messages a second | 28.9, 29.1, 28.2 | 30.0, 30.7, 30.9 | |
| Thousands of writes a second | 41.5, 41.5, 40.4 | 36.8, 37.7, 38.0 | |
| Its median and p99, ms | 24, 27, 25; 45, 49, 44 | 28, 28, 28; 40, 41, 40 | |
| Its whole payment's p99, ms | 240, 252, 244 | **136, 137, 137** | no worse |

The host withheld up to 10 cores during the runs with seven replicas, so only each side's quietest counts. At 120,000 signed operations a second, the farthest gateway's members took 1.18 cores before and 0.85 after,
and a near one's 0.79 and 0.54. The worst site's p99 was 146 and 135 ms, and a whole payment's 279 and 269. At 60,000 bare transfers, `clients` took 0.26 and 0.23.

The median probably rose because an event now arrives with a response, just after its member's last message, so that the acceptance waits for most of a send interval. It used to spend that time, and more, in the gateway.

**The parts were not timed apart on a quiet machine.** On a busy one, without link-time optimisation, the loop and the queues alone made 42,500 writes a second and a whole payment of 180 ms.
Not giving a turn to events that had already left, with the larger credit and fewer charges, made that 37,300 and 141 ms, and took the lanes from 2.57 to 2.25 cores. Those are single runs.

## What still stands in the way

The target of 1.2 cores is missed. This is a profile of `b004b200` at the same load, with IFMA, on a busy machine (4,758 samples):

| Work | Share of the lanes' time |
|---|--:|
| Protobuf to requests, their hash, their encoding, and the search for their ids | 25% |
| Writes: the kernel 12, TLS and frames 5 | 17% |
| The signature's arithmetic | 13% |
| Events: into queues, into columns, encoded | 11% |
| Reads: the kernel 2, TLS and frames 8 | 10% |
| Admission, answers, budgets and timers | 12% |
| The beat, the runtime, and the rest | 12% |

So tasks are gone from the profile, and half of it is now work for each operation, event or signature, which no reactor removes. Without IFMA the signatures take far more.
The rest falls only with fewer messages, or with fewer cache lines for each connection: 1,430 of them do not fit in a core's own cache.

Three later changes have **not been timed on a quiet machine**:

- A batch brings its ids, so the search neither decodes it nor encodes it again. That was 4.4% of the profile.
- A parcel leaves as soon as the lanes have served their input, and no longer waits for their output.
- A connection keeps no output buffer while it is idle, and is read 32 KiB at a visit in place of 4.

## Bulk senders and floods

These ran on a busy machine, with data in memory.

| | Before | After |
|---|---|---|
| Three replicas on 16 cores, overloaded with bare transfers: millions carried | 1.47, 1.65 | 1.47, 1.65 |
| Cores of `clients` on each | 0.34 to 0.41 | 0.28 to 0.38 |
| Seven replicas offered two million: millions carried | 1.31 | 1.18, 1.06 |
| One replica, 1.5 million: p99, ms | 58, 53, 79, 150 | 73, 381, 237, 1,303, 91 |
| The others' p99 beside a member's empty messages, ms | 26 | 14 |

**The third and fourth rows are worse, and the cause is not known.** Other work took most of the machine during them, and the one run whose counters we read throttled no member.
Under overload the later build also stored 4% more bytes a transfer and woke its executor more often, so its blocks were probably smaller. It had other changes besides.

With 30,000 signed operations a second on three replicas, the others' p99 was 14 ms with and without a member that repeats old numbers. Beside a flood of lookups, unsigned, it rose from 10 to 17 ms.

## Wrong guesses

We expected the loop alone to reach the trial's 1.3 to 1.5 cores. The trial had IFMA and no budgets, and made half as many pages, since it held events back.
We also expected riding on responses to save writes by itself. It saved none until a member's turn was counted from its oldest event that was still waiting.

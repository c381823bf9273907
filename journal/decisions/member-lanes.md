# Lanes, groups of signatures, and a framer beside `h2`

**Status:** current, but for the tasks of streams, which [a loop](lane-loop.md) has replaced.

**Summary:** Each member's connection keeps to one thread, signatures are checked in groups, and most messages of `Submit` and `Feed` bypass `h2`, which still keeps the send windows.

**The problem.** One gateway's share of the national load is 1,430 members, 143,000 signed offers and acceptances a second, and about 28,000 messages.
It took 2.8 to 3.5 cores, and 88% of that was for each message and not for each operation. An open feed took its connection off the beat, so every signature was checked
alone (17 µs, against 6 in a group). Every message also took `h2`'s lock several times, and a poll of its whole connection.

**The roofline,** from a prototype with the same connections and message sizes: the kernel's TCP alone takes 0.48 cores, HTTP/2 framed by hand 0.58, a native protocol 0.61, the `h2` crate 0.95
and tonic 1.3. With signatures and the operations' own work the floor is about 0.9, and the target was 1.2.

## What was built

| Part | What it does |
|---|---|
| [Lanes](../../crates/net/src/lanes.rs) | Runtimes of one thread each, on one beat, replace the lone thread and the work-stealing pool. They open and close one at a time. The tasks, and so the budgets, are as before. |
| Feeds on the beat | A `Feed` stream no longer makes its connection urgent. [By itself](a-million-offers.md) that gained nothing, but it lets groups form. |
| Groups | The signatures that are ready on a lane are checked in one call, as strictly as before. Each member pays an equal part. |
| [The framer](../../crates/edge/src/port/framer.rs) | It takes the DATA of `Submit`, and writes that of `Submit` and `Feed`. `h2` is polled only when it has something to do. |

Feeds still make their pages on the threads for reads, with the same checks and the same turns. So no event is held back, and a page seldom shares a write with an answer.

## Results

**The targets are missed by far.** These are three alternated runs of `631af621` and `f03137bc`, on a quiet EPYC with 32 cores and no IFMA. One gateway is
`kestrel-lab bench --replicas 1 --wan none --cores 8 --signed --offers --reference-bytes 32 --members 1430 --rate 143000 --accounts 1000000`, and seven replicas are `--signed --offers --reference-bytes 32 --rate 120000`.

| | Before | After | Target |
|---|---|---|---|
| One gateway: cores of `clients` and `reads` | 3.40, 3.62, 3.42 | 2.57, 2.94, 2.90 | 1.2 |
| Its p99, ms | 43, 38, 38 | 39, 41, 40 | |
| Its whole payment's p99, ms | 234, 233, 233 | 234, 237, 236 | no worse |
| Seven replicas: the busiest follower's cores | 2.94, 2.89, 2.97 | 2.48, 2.51, 2.67 | 1.3 |
| Their worst site's p99, ms | 144, 138, 137 | 131, 132, 138 | 128 |
| Their whole payment's p99, ms | 274, 273, 272 | 267, 268, 272 | 260 |
| 2,000,000 bare transfers a second, which overload that machine: p99, s | 1.6, 5.5, 5.3 | 2.1, 2.9, 3.5 | |

The lone gateway's median rose by 0.3 to 2.4 ms, probably because its members are now read on the beat. That build also had a fault, which the beat's unit tests found afterwards:
a sweep could end before another lane had woken, so that the parcel left without that lane's batches. It is fixed, and the fixed build has not been timed.

**What each part gains by itself is not known.** Runs of the old build, of `9c899c88` (all but the framer) and of the whole on a saturated machine differed by less than their noise, since the backoff changed the number of messages.
Single profiles, with IFMA, are the only evidence: signatures fell from 7% of the members' threads to 3 or 4%, and `h2`'s own code took 5% before the framer. [An earlier trial](edge.md) found that dealing connections gains little over work stealing.

**A wrong guess** was that `h2` and the pool were most of the gap to the trial. The profile that is left is flat, and looks like cache misses: writes are about a quarter of the lanes' time,
the protocol's rounds that run there a seventh, and tasks, budgets and tonic about a sixth. There are still 42,000 writes a second, where the trial had 34,000.

## The send window

All streams share one send window for the connection, `h2` begins with 65,535 bytes of it, and nothing can take window from `h2`.

| Option | Result |
|---|---|
| Assume that the windows are open, as the trial did | It overruns a caller that reads slowly. |
| Divide the window between `h2` and the framer | Not built. A caller that returns window only once half is used stalls the framer while `h2` holds the other half. |
| The framer keeps all windows and writes all DATA (commit `b0b3edec`) | It passed the fuzzing and all 17 attacks, and `h2` then queues no data. But it changes the path of every call, strangers' too, and three hard bounds that rest on `h2`'s queues no longer passed. |
| **A hot stream draws 4 KiB at a time from `h2`, by sending filler that the framer drops** | **Chosen.** `h2` alone keeps the windows, and every other call is as before. |

The price is that a caller counts up to 8 KiB of unused credit as open window. One that returned window only when the very last byte was used would stall. No library that we tried does so.

## What was not built

A trial had a reactor with no tasks, tonic or budgets, on which events waited to share a write with an answer. It took 1.3 to 1.5 cores, and made a whole payment 80 ms slower.
Building it as a product means a second copy of the budgets, of the handling of large messages and of the feed's checks. It is still the only design that has come near the target.

## How it was tested

- [The fuzz tests](../../crates/edge/src/port/wire/tests.rs) run the framer under an `h2` client that checks every window, and give random frames, cut anywhere, to the framer and to `h2` alone.
  Both of their first failures were in the tests: `h2` hangs up after three bytes of a length that is too long, and a test's server had not announced its empty header table.
- By hand, the gRPC libraries of Python, Go, Java and Node each read a feed of 40,000 entries beside 5,000 round trips on `Submit`, directly and through nginx's `grpc_pass`.

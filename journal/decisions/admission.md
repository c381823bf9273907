# One admission layer

**Status:** current.

**Summary:** One record for each member and one decision, in a pure crate; a batch within its credit waits and is not refused.

## The problem, and how we knew

An outside review counted what a batch passes on its way in. Each part had been added for one attack or one overload, and the simulator ran none of the server's.
This is the inventory at `3e1e609`.

| Table with a row for each member | Where | Holds |
|---|---|---|
| `Members` | `server/members` | limits, two rates, what is in flight |
| `Quotas` | `server/service/quota.rs` | six semaphores |
| `Budgets` | `server/budget` | CPU time, connections and their memory |
| `SendInterval` | `gateway` | requests sent lately |
| `Credits` | `replica/flow` | transfers and bytes in flight, again |

| Account of a batch's memory | From, until | When it is full |
|---|---|---|
| A lease for each batch, on its connection | read, until its reply is in a response | calls are refused, and then a connection is closed |
| `unhandled`, 16 MiB for all members together | queued for the replica's thread, until handled | anybody is refused |
| `Credits`, 32 MiB | handled, until answered | the heaviest are refused |

Eight places said `overloaded`: a member's rates, its credit, the `unhandled` queue, its quotas, its connections' memory, the queue of unknown keys, the replica's waiting reads, and
the ledger's `over bound` in a single transfer. Six token buckets were written out: members' rates, CPU time, bulk between peers, the transport's copies, copying history, and log lines.

A client that obeyed its credit could be refused for load in five ways. The credit had just fallen; several of the member's processes each used all of it; batches that it had
abandoned were not yet final; the gateway's memory was short; or other members had filled `unhandled`.

## The design

`crates/admission` replaces `crates/gateway`. It has no IO and no clock. It stands in front of the replica, which takes whatever it is given.

- **One record for each member**: limits, two token buckets, what is in flight, open streams and calls, and what it has sent lately.
- **One decision** reads that record and says whether a batch can go in, or else why not and until when. The same record gives the credit, which the member's streams divide.
- **A credit that was given is not taken back**, as a TCP receiver does not shrink its window. Each stream remembers the furthest that any response has allowed. A batch within that for which
  there is no room waits on its stream, which is not read meanwhile. Only a batch beyond it is refused.
- **Sockets stay in `server`**, with what needs a scheduler: CPU time, connections and their buffers, and the queues for threads that read.
- **One token bucket**, in `types`, serves all six uses.

The replica's `Status` no longer holds a credit. Its host passes on statuses, final blocks, repeats and replies, in the server and in both simulations alike.

## Options

These were weighed by argument, and only the chosen ones were built.

| To keep the promise of a credit | |
|---|---|
| Give only credit that there is memory for | Each of 900 idle members would get a few hundred transfers, and a file would need round trips to start. |
| Honour an old credit for some time | A timer that must guess the round trip, and 900 members may each have been told 261,120. |
| Never refuse on a stream, and only stop reading | The simplest. But a client that ignores its credit would never be told, and in an outage its pings would go unanswered. |
| **Remember how far each stream may send, and let a batch within that wait** | One number for each stream. What waits is one message, on its connection's account. The keep-alive is the timer that tries it again. |

- **A member's rates do not lower its credit.** That would pace it without a refusal, and neither it nor the operator would learn that a limit was the reason.
- **The replies that a stream owes stay on its connection's account.** In the gateway's, a few members that never read could hold all of it, and nothing would close their connections.
- **Turns still end between messages.** Ending one between batches would leave a decoded message on every stream, at up to thirty times its size. Our Rust client's messages hold 1,024 requests at most, so it would
  gain nothing. A client that obeys now has nothing decoded twice for load, but what is let in is still decoded and answered on the one thread.

## Before and after

| | `3e1e609` | Now |
|---|--:|--:|
| Tables with a row for each member | 5 | 2: admission's, and the server's for CPU time, connections and turns to read |
| Accounts of a batch's memory | 3 | 2: admission's for the batch, and its connection's for its reply and while it waits |
| Places that say `overloaded` | 8 | 5: admission, a connection's memory, unknown keys, waiting reads, `over bound` |
| Of those, places that judge a batch that has been read | 3 | 1 |
| Token buckets written out | 6 | 1 |
| Ways to refuse for load a batch within its credit | 5 | 0 while the gateway serves |
| Named constants: `server`, `replica`, this crate | 171 + 60 + 12 = 243 | 163 + 56 + 25 = 244 |
| Lines of code in those, without comments and tests | 7,949 + 4,948 + 198 = 13,095 | 7,753 + 4,838 + 645 = 13,236 |
| The same in all crates | 50,821 | 51,072 |

**It was meant to delete more than it adds, and it does not.** The server and the replica lost 306 lines, and the crate gained 447. Waiting within the credit is new, and so are the simulator's
67 lines of wiring. The shared bucket is about as long as the five that it replaced, which were a few lines each. The bound on `unhandled` went, and the two burst lengths got names.

## What the tests found

The simulated port asserts that no real client is refused for load by a gateway that serves. That failed 11 of the first 2,000 fault seeds. We first suspected a reopened stream's old credit.
The cause was that the Rust client gave a batch's credit back at its deadline, while the gateway still held it. It now counts the batch until its reply.

The first simulated test of a member's rate let in 34,940 transfers where 30,000 were due. The timed simulation's stand-in for execution had never advanced the header's time.

[30 patches](../../check/planted/admission) each take out one rule, and a test fails for each. Seventeen were applied and tested one at a time after the review. The rest were checked
before it, as switches in one build. None has been through `run.py`.

## What a review found

The reviewer left five failing tests, which showed four defects.

| Defect | Cause | Fix |
|---|---|---|
| A hundred streams that obeyed their credit lost connections, and their member's reads were refused | Each was told the member's whole credit. We had assumed that the rest waits in the client's socket, but HTTP/2 lets 2 MiB of each stream through, and that is charged to the member | The streams divide the credit. Each gets its part of what the member has unanswered, and no less than an equal part |
| A stream that only waited could starve | A reply wakes its own stream at once, and that took the room. The others look only at their keep-alives | A member's waiting batches form a queue. A batch goes in only if there is room for those ahead of it too |
| A member with a full bucket was told that it was over its rate | A gateway allows a seventh of the bucket in flight: 228,571 transfers, where the credit reaches 261,120 | While over half of the burst is left, a full seventh counts as load, so the batch waits |
| The log told of waits of 19 s, which was the stream's age | A stream's input took a new date only once it had all been read | The buffer is a queue of pieces, each with its own date. It is also charged for what it holds, and no longer for its largest size |

With 128 streams and the longest references, the member's memory now peaks at 25 MiB, and at 45 MiB if every stream first waits to be told its credit. Calls are refused from 128.

| Option | Why not |
|---|---|
| Reserve room for all credit that is given, and delete waiting | A credit is never zero, and a new stream may send a batch before it is told any. A member that cancels and reopens streams, or 900 that start at once, would then fill the gateway within their credit. Something must wait or be refused, unless the contract gains a credit of zero and a round trip before the first batch. Idle streams would also keep room from busy ones |
| Shrink HTTP/2's window | It bounds the throughput to a far gateway, and a hundred credits would still queue for 40 s |
| Equal parts alone | A file that is sent beside nine idle processes would get a tenth of the credit |
| Admit strictly in turn, and wake the next stream | Streams would have to wake each other, in the server and in the simulator. Keeping room costs it at most one keep-alive of disuse |
| Cap the credit at a seventh of the bucket | It passes the test, and fails again as soon as anything has been charged |
| Refuse for a rate only once the bucket is overdrawn | A member that is steadily over its rate keeps seven trips' worth in its bucket, about 1 s of the 20. It would be paced for ever, and nobody told why. Half the burst separates the two cases for trips of up to 1.4 s |

These fixes add 37 lines and remove no mechanism.

## What remains

- Measure on a quiet machine, beside `3e1e609`: the default run, a burst, floods, and `docs/figures/attacks`. No latency has been measured on real processes.
- Find how much of light members' p99 beside a flood is spent on the `clients` thread, before changing turns.
- Run the rest of `.ci/run`: 20,000 fault seeds, and the outsider's check with the new sentence of promise 5.
- A stream learns its part only with a response. Streams that open one after another, and then all send at once, hold up to 5.4 credits between them. The first one's
  batches then take turns with the others', and waited 10 s in the run above.
- What waits is still on the connections' account, so memory can end a stream that obeys. That needs 128 streams with messages near 2 MiB, or some 250 members that
  each fill a stream's window at once while the gateway is full. These figures are calculated, and no test reaches them.
- A waiting stream whose client has stopped reading keeps room for one batch from its own member, until it ends.
- The fault simulation charges rates, but does not copy limits from the ledger. Neither simulation opens quotas.
- No test fails without a batch's 128 bytes of overhead, the shrinking of a stream's queue, or the server's bound on reads that wait for the replica's thread.
- To delete more: the margin of twice the credit is now needed only by single calls, which are told no credit.

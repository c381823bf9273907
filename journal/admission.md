# One admission layer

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
- **One decision** reads that record, and gives the member's credit and, if its next batch cannot go in, the reason and the retry time.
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
| Named constants: `server`, `replica`, this crate | 171 + 60 + 12 = 243 | 163 + 56 + 24 = 243 |
| Lines of code in those, without comments and tests | 7,949 + 4,948 + 198 = 13,095 | 7,749 + 4,838 + 617 = 13,204 |
| The same in all crates | 50,821 | 51,035 |

**It was meant to delete more than it adds, and it does not.** The server and the replica lost 310 lines, and the crate gained 419. Waiting within the credit is new, and so are the simulator's
62 lines of wiring. The shared bucket is about as long as the five that it replaced, which were a few lines each. The bound on `unhandled` went, and the two burst lengths got names.

## What the tests found

The simulated port asserts that no real client is refused for load by a gateway that serves. That failed 11 of the first 2,000 fault seeds. We first suspected a reopened stream's old credit.
The cause was that the Rust client gave a batch's credit back at its deadline, while the gateway still held it. It now counts the batch until its reply.

The first simulated test of a member's rate let in 34,940 transfers where 30,000 were due. The timed simulation's stand-in for execution had never advanced the header's time.

[23 patches](../experiments/planted/admission) each take out one rule, and a test fails for each. They were checked as switches in one build, and not yet through `run.py`.

## What remains

- Measure on a quiet machine, beside `3e1e609`: the default run, a burst, floods, and `docs/figures/attacks`. No latency has been measured on real processes.
- Find how much of light members' p99 beside a flood is spent on the `clients` thread, before changing turns.
- Run `.ci/run`, with its wider seeds, and the outsider's check with the new sentence of promise 5.
- The Python client also frees a batch's credit when its caller gives up, so it can still be refused.
- The fault simulation charges rates, but does not copy limits from the ledger. Neither simulation opens quotas.
- No test fails without a batch's 128 bytes of overhead, the shrinking of a stream's queue, or the server's bound on reads that wait for the replica's thread.
- To delete more: the margin of twice the credit is now needed only by single calls, which are told no credit.

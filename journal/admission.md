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

## What remains

- Everything: this is the design.

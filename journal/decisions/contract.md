# A required core, and how a client abandons batches

**Status:** current.

**Summary:** Five rules are required and the rest are options. Cancelling a stream abandons its batches, and nothing is looked up for them.

**Chosen:** five required rules and six options, in the comment on `Submit` in [ledger.proto](../../proto/kestrel/v1/ledger.proto). A client
abandons batches by cancelling their stream, and a replica looks nothing up for a caller that has gone.

## The problem

An outsider wrote a client from [the earlier contract](client-protocol.md). It worked at once, but took 356 lines and twelve guesses, because nothing said
which rules could be left out. The contract also had four flaws.

| Flaw | Now |
|---|---|
| A replica that was left for silence was still "usable" and still cost least, so a client went straight back | The core takes the replicas in turn. In option B a silent one is not usable, and others are preferred until it has been usable for a second. |
| "Send it all that is unanswered" contradicted the credit | The credit counts what is unanswered on one stream, and what is sent again waits for it. Before the first response it is 1. |
| A pong did not say which ping it answered | A ping has a number, and `pong` is that number. Our clients send one at a time, and so do not use it. |
| Batches left at an earlier gateway had no rule | Rule 5: cancel the stream. Option C: while that replica is usable, wait for them there. |

The last one was also a defect of the system. A client left a paused or cut-off gateway with thousands of small batches, and kept the stream open as it was told to.
The gateway came back and had them ordered. All were repeats, and it looked each one up, while the client's own retries waited behind them.
That failed overload seeds 170, 302, 333, 435, 565 and 673 of the first 840.

## How to abandon

| Option | For | Against |
|---|---|---|
| **Cancel the stream** | Every gRPC library can. It is also what a client that dies does, and a single call that times out, so the server needs it anyway. | The old gateway's answers are lost, even after a false alarm. |
| A message that says "abandon" | The stream stays open, and the first answers can still be taken. | A second mechanism. It waits behind the batches that it abandons, and a client must tell late replies from new ones. |
| Look up the newest batches first | No change to the contract | All of the work is still done, and the oldest batch can starve. |

Only the first was built. A `Session` holds a `Listener`, and each of its batches holds a weak reference to that. The resolver checks it before each lookup. An event for each abandoned
batch would have had to pass through the replica's thread, thousands at a time. The replica only carries the reference, and so remains a function of its events.

**An abandoned batch is still ordered.** It may be in the leader's queue already. If cancelling gave its credit back, a member could fill that queue without bound by
sending and cancelling. So it counts until it is final, and costs one execution as a repeat.

**Our clients** had kept the old stream in order to learn whether an alarm was false. They now keep the connection, and ping on a new stream, which needs no handshake. A batch is on one stream
at a time, so the rules for two replies to one batch are gone. They abandon only at an unusable replica, and only once another is usable. Before, they also sent everything again after
an `elsewhere`, and to the same replica after a silence. They are no shorter for it: reopening a stream takes as many lines as those rules did.

## Results

[The minimal client](../../clients/minimal/pay.py) has 94 lines, with its input and output. Its test runs it where only generated code can be imported, and kills one gateway and pauses
the next among 60,000 transfers. It was written by the author of the contract, so a stranger's attempt is still owed.

| Overload seeds 0 to 839 that fail | Before | After |
|---|---|---|
| The backlog does not drain, or transfers have no answer | 6 | 0 |
| The p99 is not normal 2 s after the backlog | 12 | 14 |

The second kind is [another defect](many-seeds.md): the lead is at a worse site, or is handed back during the half second that is measured. Any change of schedule moves seeds in and out of it.
Four left it and six joined it. We traced four of those (15, 100, 127 and 227), and in each the slow transfers are those of the handover. Seed 15 is one of the forty that `cargo test` runs, so `forty_seeds_recover` fails until that defect is fixed.

**A wrong guess:** that a paused gateway would see the cancellation first, and drop the messages before it unread. The simulator did so at first. A real process read the batch and had it ordered in three
runs of three, so the simulated port now reads everything before it lets a stream go. The figures are from after that.

## A gateway whose archive falls behind

The new schedules made fault seed 13418 fail. One replica's archive ran at half the cluster's speed, and was 12 s behind. A repeat is looked up only once its block is archived, so each waited
longer than the last, and the client's deadline of 3 s passed every time. The replica went on serving, because its resolver finished a batch now and then. It now stops serving
while a repeat's block has waited 5 s for the archive. No member's lookups can cause that, since appending never waits for them.

A batch that passes its deadline in one of our clients is not abandoned: that would cancel the others on its stream, and make repeats of them just when the cluster is slow. So it is still looked up.

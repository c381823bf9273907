# Copies that were lost in a short partition

**Status:** current.

**Summary:** A gateway that has heard no majority forgets who holds its copies. Otherwise a new leader counts on copies that never arrived, and a backlog drains at a quarter of the usual rate.

## The problem

Overload seeds 250 and 1420 did not drain in time. In both the leader is cut off for just over 100 ms, while its own gateway spreads a flood.
Those copies were lost, but the gateway named their intended holders to the next leader. By then nobody was suspected, so followers waited the whole 250 ms before they asked for a piece.
The fair queue scattered the pieces over the whole backlog. Blocks took 350 ms to become final and not 80, and the cluster ordered 50,000 transfers a second and not 220,000.

## The options

Each figure is the part of the allowed time that the drain took, with that change alone.

| Change | Seed 250 | Seed 1420 |
|---|---|---|
| None | fails | fails |
| No backoff in clients | fails | fails |
| No room in a gateway's window | fails | fails |
| Blocks of 8 ms | 0.84 | fails |
| Blocks of at least 1,024 transfers | 1.00 | fails |
| A follower waits only 20 ms for a gateway that has lost a copy in the last second | 0.56 | 0.64 |
| **A gateway that hears no majority forgets its copies' holders** | 0.38 | 0.43 |

We kept the last. It removes the cause, and changes nothing for a gateway that stays in touch. Its cost is that up to a second's messages are spread again after a partition or a pause.
Our first guess was the work on [short blocks](short-blocks.md), but the defect is in the older reuse of copies.

## A second cause, in the same search

Seed 262 failed with or without that change. It has two cores, 900 members and slow lookups. Since a straggler's threshold had risen to 32 ms, two followers stopped serving, and their members sent everything again.
With 16, 24 and 32 ms it took 0.74, 0.82 and over 1 of the allowed time. Seed 1555 took 0.82, 0.79 and 0.97.
So 32 ms now holds only for executors that can do 500,000 transfers a second. That boundary was **not measured**. It lies between these simulated machines, at up to 333,000, and the real ones that needed 32 ms, at 1.7 million. The overload seeds thus do not try 32 ms.

## What is still wrong

A gateway that loses copies while it still hears a majority, or for too short a time to suspect anybody, goes on naming their holders. The follower's shorter wait would cover that, but would also load the leader's link when copies are only queued.
The wait is [now counted from the batch's arrival at the leader](late-copies.md#a-follower-waited-for-copies-that-were-long-lost), so only the first quarter of a second of a backlog pays it. The rest still pays a round trip.

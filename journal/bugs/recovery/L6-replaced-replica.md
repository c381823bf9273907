# L6: A replica that was replaced while it still ran was believed again

**Status:** fixed.

## How it showed

A machine was cut off, taken for dead and replaced. A bare majority with the new machine settled a transfer, and was cut off in turn. The old
machine came back and made a majority with the other three, which lost that transfer and settled its number a second time.

## Cause

Generations were compared only while a replica recovered. A trusted process merged a later generation of its own replica into its disk and went
on, and its peers never compared a sender's generation with the one that they knew.

A process that was paused during its recovery had the same fault in two more forms. It announced its successor's generation as its own, or it
recovered by a barrier or a round from before its successor ran.

## Fix

- A process that hears of a later generation of its own replica marks its disk as out of date and exits with 78, if it is trusted, awaits its
  seal, or has taken a generation (`Protocol::must_stop`, which the model checker runs too). Any other begins its recovery again, with a new barrier.
- Peers count votes and Raft's messages only from a process whose last heartbeat showed its replica's newest known generation. A trusted process
  with an older one is not live, and all its messages are dropped. A new generation also removes that replica's votes from every open tally.

## Test

In `crates/replica/src/recovery/tests/replicas.rs`: `a_process_that_was_replaced_stops_or_recovers_afresh_wherever_it_was_paused` and
`a_process_that_was_replaced_makes_no_majority_although_it_does_not_know`.

## Cost

A replica that began to recover on a new host, was never trusted there, and went back to its old host can exit with 78 once, if a peer tells it of
that attempt late. It must be started by hand. A replica that recovers is trusted about a round trip later under load.
Heartbeats carry two more numbers, and votes carry the generations for a round trip after each start.

## Review

A review forked the log in three more ways, with five replicas. They are in `crates/replica/src/recovery/tests/twins.rs`.

- **The old process took a later generation than its successor.** It pulled its old barrier under a newer certificate, and took that certificate's position. Or its barrier
  was ordered after the successor's. Now a
  process that recovers takes the block that holds its barrier. One that was believed without recovering only adds one to a count below that position, and so never outranks a successor.
- **The old process signed a block after the new one's barrier**, and before the new generation was stored. Now each peer's acknowledgement tells its term and the end of its
  log, and the new process is trusted only once it has reached them. If that block never becomes final, its recovery begins again.

One more way followed by reasoning: a replica that had missed the new generation could count the old process together with a peer that knew of it. A vote or a ballot now carries
its sender's generations to any replica that has not shown that it knows them.

Six of these rules could be taken out without failing a test. Each now has a test and a [planted bug](../../../check/planted/README.md#recovery).

The model checker runs these rules, but has only one process for each replica at a time.

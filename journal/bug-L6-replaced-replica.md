# L6: A replica that was replaced while it still ran was believed again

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
that attempt late. It must be started by hand. No format or message has changed.

## Still open

This is by reasoning, and has not been reproduced. If both processes are in touch with different peers while the new one recovers, the old one can
sign a block after the new one's barrier and before its generation is stored. The cluster must then split within about a round trip, with
one process on each side. Closing that takes a second barrier after the generation is stored, and generations in every vote.

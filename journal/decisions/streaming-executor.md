# Streaming blocks through the executor

**Status:** partly replaced by [a block's way](a-blocks-way.md), which prepares a block as soon as it is queued.

**Summary:** One thread applies while others decode the next block and hash the last. The controller keeps two blocks in it, and has a plain window.

## The problem, and how we knew

A step to 1,000,000 transfers a second had a p99 of anything from 174 ms to 10 s. An outside trace of real processes found why. A transfer cost four times as much in
a block of 2,000 as in one of 65,000, the controller sized blocks from the capacity that it measured, and so small blocks kept themselves small. Behind that, decoding,
applying and hashing ran in turn for any block over 128 KiB. [We had blamed the gain](flow-control.md#on-real-cores), wrongly.

## Options

| | For | Against |
|---|---|---|
| Larger blocks when many members fill them (the outside trial) | 223 to 256 ms with a small patch | One more rule about block size, and a replica stays capped by one thread doing everything |
| A state digest only every 50 ms, with a flat hash of the changed rows between | The trees would cost the same whatever the blocks' size | Balance proofs and snapshots could be had only at those heights, and promise 2 speaks of every height. Not built |
| A worker, with its own thread and queue, for each stage | The simulator would run the real interleaving | Two more wake-ups a block at peak, about 3% of a replica's CPU by arithmetic. Not built |
| **The caller applies, and hands the rest to the pool only when enough is waiting** | At peak nothing changes: one thread does it all | The simulator runs it on one thread, so the overlap has tests of its own |

## What was built

[`stages`](../../crates/ledger/src/stages/mod.rs) has one file for each stage. The execution thread applies a block and goes on to the next, while the pool decodes those that
wait and hashes those that are done. Each result goes straight from the hashing thread to the replica. A rollback waits until the hashing has drained, which is rare and takes
milliseconds, and then undoes tables and trees as before. Making a block final never waits for the trees: they learn of it before their next round.
`a_stream_gives_what_one_block_at_a_time_does` undoes, finalises, checkpoints and proves at random moments.

`kestrel-lab exec --workload hot5`, in nanoseconds a transfer on a 32-core VM. *Alone* is one block at a time, in which nothing overlaps.

| Transfers in a block | 120 | 2,000 | 5,000 | 20,000 | 50,000 |
|---|--:|--:|--:|--:|--:|
| One thread | 1,777 | 966 | 1,232 | 1,020 | 616 |
| Streaming | 1,783 | 478 | 393 | 305 | 209 |
| Its CPU time | 1,788 | 1,657 | 1,455 | 1,078 | 750 |
| Alone | 1,789 | 1,184 | 860 | 616 | 438 |

In a cluster, with seven replicas on that machine, a block of n thousand transfers takes about 2.2 ms × n^0.6 from its dispatch to its header, against 2.6 before.
At 1,000,000/s a transfer costs the execution thread 135 ns to decode, 350 to apply and 48 to make final. Other threads spend 87 on sorting and 180 on the trees.
So the execution thread binds, near 1,900,000/s. The timed simulation now charges that curve in two stages, and gives disks a bandwidth.

## The controller

| Rule | Before | Now |
|---|---|---|
| The leader's backlog | 1.25 quanta, less the part of the first block that should be done, and wait until half is free | Cut while it holds one full block or less |
| Light members | A block of their own in front of a full one | None |
| The quorum | Its capacity times a gain, with a maximum, a safe value and a floor | A window in transfers, held between a floor and twice its capacity |
| A late block | Later than the network, the reported sync time and 2.5 quanta | Later than the network and 40 ms |
| A straggler | Given a part of its best rate, which could exceed its mean | Given a part of its mean rate |
| The meter's best sample | Included the blocks in front, by marks | One block, from its dispatch to its result |
| Constants | 11 | 9 |

Each rule that remains has a patch in [`check/planted/flow`](../../check/planted/flow) that takes it out, and a test that then fails.

One trade-off remains, and we ran both sides on real processes. The step lasted 5 s, and ten members flooded at 3,000,000/s. Only runs in which the host withheld 3% or less are shown.

| The leader's executor holds | The step's p99, ms | The others beside the flood | Time to carry the flood |
|---|---|---|---|
| Two blocks of 8 ms, stragglers waited for from 40 ms | 206 | 209, 208 | 1.9, 2.2 s beyond its end |
| **Two blocks, from 12 ms** | 181, 218 | 185, 176 | 1.9, 2.0 |
| One block | 175, 222 | 164 | 2.5 |
| One block of 6 ms | | 153 | 2.7 |

None meets the 150 ms for the others. We kept two blocks, since one gives up a tenth of the capacity or more, and the step has little to spare.

## When the host withholds CPU time

With blocks of 8 ms the step met its target only on a quiet host. In nine runs its p99 was 188 to 296 ms four times, and 1.9 to 14 s five times. A trace of why the leader did not cut showed that its
execution thread was only 58% busy. The time went into waking one stage after another, which a crowded host makes slow, and which a larger block pays for less often. So we ran three rules in one build,
in turn. The step lasted 6 s, and the share of CPU time that the host withheld is in brackets.

| The leader's executor holds | The step's p99, ms | The others beside ten flooders | In the simulation, whose limit is 150 |
|---|---|---|---|
| Two blocks of 8 ms | 207 (4%), 1,016 (8%), 2,875 (17%) | 179, 198, 202 | 140 |
| Two blocks of 16 ms | 181, 182, 185, 191 (5%), 221 (11%), 283 (12%) | 201, 209, 235 | 155 |
| One block of 16 ms | 191, 191, 195, 213 (9%), 269 (14%), 4,104 (10%) | 183, 185, 199 | 150 |

More blocks in flight, or no rule for stragglers, cured nothing, and cost the others 218 to 282 ms beside the flood.

No fixed size is right for both loads. They differ in who fills the blocks. In the step it is the members who gain from a cheaper block, and in a flood it is a few members' backlog, while the others only
lose. **So the quantum is 16 ms, and falls towards 8 with the share of the last block that an earlier block had passed over.** That is one rule about block size more, where we had meant to have fewer. It
needs no count of members, and no new constant but the half.

Beside the flood it gave 174 to 206 ms, and on a quiet host the step took 180 to 189. **But three of five steps took over a second when the host withheld 4 to 11%**, which the fixed 16 ms had never done. Those steps
lasted 15 s and not 6, and ran with the new admission layer, so we do not know yet whether this rule is to blame.

## Reading before replying

The simulated file of 200,000 missed its 450 ms on 15 seeds of 21, at up to 473. We first blamed the simulated gateway's cost and lowered it, which a reviewer rightly found less strict. The cause was an order of
work. Once the first answers were back, a stream spent half of its time or more on replies, while its last batches still had the whole pipeline ahead of them. It now reads what it has first. The file took 418 to 445 ms,
and the others waited 3 ms longer, since the blocks are fuller. With the new admission layer two seeds missed again. A trace showed the gateway idle for 100 ms, having used up a credit that came from the capacity for
*small* blocks. The budget is now half a second's worth and not 0.4 s, and the file takes 416 to 439 ms.

## What failed, and our wrong guesses

- **Our first runs of the step gave 1,431 and 3,292 ms, and we blamed the rule for stragglers.** A streaming executor always holds some block, so its mean rate can be merely the throughput.
  With that rule's threshold at 40 ms the step gave 176 to 179. But so it did at 12 ms: the slow runs were those in which the host withheld 8% of the CPU time or more. The threshold stayed.
- **We took the interval's rule for harmless.** With the true cost of a small block it fed itself at peak: a longer interval made larger blocks, which took longer. The simulation
  showed 125.5 ms where it had shown 118, which is the regression that had been measured on real processes. It now waits twice a block's time, and not three times.
- **A gain that multiplies the reported capacity swings** when disks are what is short, since that capacity grows with the blocks that the gain allows. Light members waited 150 to
  265 ms. A window that does not follow the capacity gives 169 to 215.
- **Smaller blocks did not help light members beside a flood**: 195, 182 and 184 ms with 10, 6 and 4 ms of work, on a busy host, while the throughput fell by half. We think that they wait in the
  followers' queues and at their gateway, more than behind one block.
- **A batch that did not fit always waited for the next block.** That passed every scenario, and halved the goodput in five overload seeds of 300. With slow executors a full batch is larger than a block, and
  a new small one had always arrived in front of it. A block that is under half full now takes it.
- Neither fewer threads for the trees nor a second thread for members made a difference that we could tell from the host's noise.

## Left as it is

- The first 600 ms of a flood on disks that take only 2 MB/s cost light members 450 ms in the simulation. Nothing shows a disk's bandwidth before it is reached.
- A balance proof waits for the trees' present round, and holds up the next block meanwhile. A member that asks for proofs without pause can so make the stages run in turn again.

# A deeper pipeline on busy cores

**Status:** partly replaced by [the pace under overload](majority-pace.md), whose depth does not follow CPU time.

**Summary:** The leader takes its executor's capacity from CPU time, lets a broad load fill the pipeline twice as deep, and serves a brief queue in order. Before, its rate fell until a block passed the executor in 12 ms, with cores idle.

## The problem

Under the national load, [the thread that applies the rules was a third to half busy](../measurements/where-the-time-goes.md), while the leader held members back for seconds and named that executor as the bottleneck.

The leader gives its executor three blocks of 4 ms each, at the rate that it has measured. It measured what the executor finished while it held any block. With overlapping stages that is the window divided by a block's time in the executor.
So the next rate is this one, times 12 ms, divided by that time. On busy cores each hand-over between threads waits for a core, the time reaches 12 ms, and the rate falls until it is 12 again. Samples at the leader showed 11 to 13 ms whatever the load.
[Short blocks](short-blocks.md) had met the same thing twice, and raised a threshold.

## The options

Each figure is one run on 32 cores without AVX-512 IFMA, with data in memory, no link-time optimisation, and at most 8% steal. "Old" is `d2957aed`'s edge and executor, and "new" has the lanes' loop and the lean executor.
The national load is a million a second for 8 s, with `--one-site` and 3 million accounts. No answer was wrong.

| The leader | National: thousands carried, old; new | Its p99, s | Two million bare: p99, s | Others' p99 beside a flood, ms |
|---|---|---|---|---|
| As it was | 357; 418 | 13.5; 11.5 | 3.6; 4.5 | 242; 160 |
| Capacity from the serial thread's CPU time, up to 3 times the mean. A follower is behind that much later | 389; 460 | 12.4; 10.4 | 3.4; 4.5 | 173; 179 |
| That, with five blocks in place of three, and 80 ms of slack in place of 40 | 530; 581 | 8.4; 2.2 | 0.7; 3.6 | 231; 212 |

The host was also quietest in the last row, so it overstates the gain. Its two changes were not tried apart. The new build was slower with bare transfers in every row. The cause was not found.

**We chose the second row's capacity always, and the rest only for a broad load.** A deeper pipeline delays every member by about 25 ms. That is worth paying if it ends a queue of seconds for a fifth of the payments, and not if it only lets a flood go faster.
The number of members in the queue does not tell the two apart, since the fair queue lets all but a few dozen pass in both. The size of the batches does: by calculation, over half of the national load comes in batches of at most 512 even at a long send interval, and 3% of a flood.
A flooder that sends small batches can get the deeper pipeline, and so cost the others those 25 ms.

The extra depth also needs the CPU time to show that the executor waits, so it gets none while its serial thread is full. One that signatures or cores limit may get all of it. A follower counts as behind up to twice as late, which no test shows.
Our first form went by the best sample too, and let each follower's own figures set its threshold. The first deepened the queues of thin links, and the second no longer waited for a slow gateway that carried the load. **The form that was kept is not one of the three rows.**
The simulator reports no CPU time, so only unit tests and real processes reach the deeper pipeline.

## A brief queue

The fair queue puts all of a queue's wait on the largest members. Member 1 sends a tenth of the national load and half of its site's, so a queue of 40 ms cost it 250. While a broad load's whole queue is under 30 ms, batches now leave in the order in which they came.
That was not timed by itself. The first form stamped such a batch with the virtual time, so it passed those that had been queued fairly, without bound. A reading of the code found that.
A light member now takes the stamp of the queue's last batch, and keeps it if a flood then begins. By reading, it can so wait once for up to 30 ms for each new flooder.

## Not built

- Probing for more depth, as BBR does. One machine's noise is larger than the gain that a probe would have to see.
- Measuring each stage's busy time. The signatures' stage has no fixed number of threads, so its capacity depends on the cores that are free, which a process cannot see.

# Four scenarios that failed on links and copies

**Status:** current.

**Summary:** A lasting jam disproves a configured rate, a copy's wait starts when its batch reaches the leader, a gateway queues at most 100 ms of copies, and near links open the far links' windows.

All figures are from the timed simulation. Each cause was found by printing every replica's links at each heartbeat, and every request for a missing piece.

## A slow gateway believed its configuration

`a_leader_with_a_slow_uplink_gives_way` failed on 7 of 21 seeds when a leader with 6 Mbit/s was told that it had 1,000. We suspected the choice of its successor, which was sound.

On seed 8 the old leader went on as a gateway with a backlog. Its estimate of its link could not fall below 60% of the configured rate, so it spread that backlog: six copies, through a link with no room for them.
Site 5 twice waited 250 ms for such a copy, which made its p99 319 ms. The test does not time the slow site itself, and **its members were no longer being answered at all**.

| Option | Judgement |
|---|---|
| Believe every sample, as on links that are not configured | A sample takes 200 ms of a 20 ms queue, which a busy processor causes too. Not built. |
| Send no copies for 10 s after an overdue mark | Half a second's interruption would then put a million a second on the leader's link. Not built. |
| **Believe a sample in which most links stayed overdue, and kept delivering, for a second** | The others' p99 is 138 ms, and the slow site's falls to 105. |

## A follower waited for copies that were long lost

`a_replica_that_catches_up_at_a_million_…` failed on seed 7. The leader keeps 1.2 s of blocks at that rate. A follower that was 0.9 s behind met a block with a lost copy, and waited 250 ms before it asked.
By then the leader had dropped the block. Three requests went unanswered, and the follower fell back on pulling, which took longer than the test allows.

The wait is for copies that are in a queue, but it was counted from the append's arrival, however long ago the copy had been sent. The leader now says in the append that a copy is overdue once its batch arrived 250 ms ago.
On that seed the follower is abreast 1.7 s after its return. The margin is still thin: one that is a little further behind must pull.

## Five copies held up the heartbeats

With every link at a configured 10 Mbit/s, and heartbeats behind the blocks, the lead moved 4 to 6 times in a minute. [Spreading](spreading.md#a-backlog-on-thin-links) lets five copies of any message queue.
The leader's own gateway sent 230 kB at once in that way, which is 190 ms of such a link. Those copies may now take at most 100 ms of the part of the link that is theirs.

| | Elections in a minute | Transfers a second |
|---|---|---|
| Before, on seed 0 | 6 | 2,855 |
| After, on seeds 0 to 3 | 0 | 5,376 to 5,514 |

Links that are **not configured** still fail, with 2 to 7 elections, and 1,300 to 1,800 a second on seed 0. A replica keeps a queue of 200 to 300 ms at its measured pace.
And after a second without a queue it doubts that pace, and sends at seven times the link's rate. That doubt is what frees a fast link from a false measurement, so we left it. A pace that follows the delay would have to replace both.

## A file closed the far windows

A link's window grew only with what that link had delivered. A far follower reports a burst some 45 ms after a near one, and a file of 200,000 could close its window meanwhile, which cost that site's members up to 70 ms.
[Holding the file back](short-blocks.md) had lost, because the file then took 50 to 90 ms longer.

The window mostly guards the sender's own uplink, and a near link has by then shown that the uplink took the burst. So a link that is not late may count the best link's deliveries, up to twice its own.
On all of 21 seeds the others' p99 is now 127 or 128 ms, where seed 1 had 184, and the file takes 216 to 238 ms, as before. The cost is that a receiver with a slow link can be sent up to twice as much before its marks are overdue.

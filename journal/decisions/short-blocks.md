# Short blocks under any load

**Status:** current.

**Summary:** A block holds 4 ms of execution, and a file leaves room in its gateway's window. That cut the others' p99 during a file from about 172 to 138 ms. The ceiling, the step and the peak's CPU time did not clearly improve, and a backlog can drain too slowly.

## The problem, and the roofline

The cluster carried 2.09 million transfers a second with cores idle. At a million, blocks were cut 12 ms apart, and each waited for all its stages in turn.
`docs/figures/threads` and `perf` gave these costs.

| Thread | ns for a transfer: one replica, large batches | % of a core: seven replicas at 1,000,000/s |
|---|---|---|
| Execution | 270 | 47 |
| Hashing | 160 | 33 |
| History | 140 | 20 |
| Protocol and peers | 70, with no peer | 50 |
| Log | 60 | 10 |
| Members, at one replica only | 320 | 74 |
| The benchmark's clients, pacers and proxy | 680, with no proxy | 645 |

Seven replicas and the benchmark thus need 5.9 µs for a transfer, or 24 cores at four million, before any message or link. Members' messages take about 10 more.
With 20 of the 32 cores busy, execution costs 1.7 times as much as alone, and many threads wait for a core nearly as long as they run. Four million does not fit on this machine.
A member's message and its answer cost a gateway 60 µs. Of that, 30% is the kernel and 8% is HTTP/2, and no function has over 5%. We found no single cure.

## What each change gave

Real figures are **single runs** of 3 to 10 s on quiet 32-core VMs, built without link-time optimisation across crates. The hosts differed, and the last had no AVX-512 IFMA. Latencies are the worst site's p99 in ms.

| Change | Without | With | Verdict |
|---|---|---|---|
| Blocks of 4 ms, three in the executor | step: 204 | 161, and 162 on the last host | Kept. The first build had less inlining and the last release gave 162 to 170, so no gain is shown. |
| Stages on threads that sleep, in place of Rayon's | 0.46 cores; step: 172 | 0.36; 175 | Kept |
| A file leaves room in its gateway's window | simulated others: 173 | 128. On real processes 138, and the file took 250. | Kept |
| Late clients send larger batches | simulated: over 1% unanswered after 3 s | 1,816 | Kept |
| The send interval follows a step within 10 ms | simulated: 130.5 | 130.2 | Kept, with no gain shown |
| Half the send interval at the farthest sites | step: 161 | 175 | Lost. The messages cost more than the wait. |
| A runtime for each thread of the load | 4.3 cores at a million; 3.6 at peak | 4.5; 3.2 | Lost, with no clear gain |
| Short time slices for urgent threads | step: 175 | 180 | Lost |
| Touching 256 MiB at the start | step, with short slices: 210 | 180 | Not kept. It costs that memory, and lasts only until the allocator's next purge. |
| The leader holds a file back for a far gateway's window | simulated others: 169 to 185 on 11 of 20 seeds | under 135 on all 20 | Lost. The file took 280 to 320 and not 230, and a step on the widest network missed its limit on 13 seeds. |

The estimate of followers' capacity after a step, the hash tables of members, decoding from a slice and the proxy's naps were not timed by themselves.
The trials are in [`experiments/short-blocks`](../../experiments/short-blocks).

Other single runs gave these figures. The best rate was 2.33 million a second, during a flood in which the others' p99 was 186 ms. References gave 261 ms, with the halved send interval.
A million a second gave 167 ms with half on one account, and 998 ms with uniform accounts, while the host withheld 11 s of CPU time.

## The slow drain after a failover

We traced the controller at each heartbeat at which over 30,000 transfers were queued, with the leader killed at a million a second. All runs were on one host.

| Variant | Longest wait, ms | Such heartbeats | Share limited by a straggler |
|---|---|---|---|
| Behind after 16 ms | 645; 393 | 85; 4 | 49%; 0 |
| Likewise, and blocks that only await hashing count for less | 497 | 11 | 45% |
| That, and behind after 32 ms | 408; 396 | 3; 3 | 0 |
| Six blocks in the executor, and behind after 32 ms | 363 | 3 | 0 |

The drain was slow just when the rule for stragglers fired. It holds the rate below a replica's mean rate. But with overlapping stages an executor always holds a block, so its mean is only what it is fed.
In the slow run the leader's mean was 1.0 million, which is the load, and its capacity was 1.7 million. Short blocks had lowered that rule's threshold from as much as 24 ms to 16. Blocks of 8 ms, one of the cures below, raise it to 32.

So the threshold is now at least 32 ms, [for fast executors](lost-copies.md). That was **not timed by itself**, and the mean still understates an executor once the rule fires. It may add up to 16 ms beside a flood: the third variant gave the others 221 ms in one run, with no control on that host.
Our first guess, the blocks that await hashing, showed no gain that these runs can separate. It is kept as `applied.patch`. No simulated scenario reproduces the slow drain yet.

## What is still wrong

- **Three short blocks may be too few on a busy machine.** With the leader killed at a million a second, the p99 was 1,561 ms, and another run's longest wait was 2,769 ms. The last release's was under 500.
  Each of three variants cured it in one run: six blocks in the executor (384), blocks of 8 ms (363), and neither room in the windows nor backoff (345). The section above has the likely cause.
  Five blocks, with short slices, also carried 2.16 million and not 1.84. But four blocks put light members at 154 ms beside a simulated flood, where 150 are allowed.
  The next trial should allow more blocks only while stages overlap and blocks hold no flood.
- **Backoff helps only members that have a queue.** Those below their fair share go on sending small batches. With Zipf's law and a batch as dear as 200 transfers, the simulator carried 20,000 a second of 60,000.
- **A file is bound by its member's CPU budget** of half a core, by calculation at about 1.5 million transfers a second.

## Wrong guesses

We blamed the executor for the others' wait during a file, and it was the links' windows. We expected Rayon's yielding to cost latency, and it cost only CPU time. We trusted a new scenario on one seed.

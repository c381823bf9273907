# A gateway in a crowd

**Status:** current.

**Summary:** Lanes and the resolver give a backlog half of their time, news of a lost replica goes first to the members that used it, and the backoff holds only a margin above the value at which its queue began.

## The problem

With 10,000 members, a killed gateway cost its members 1.0 to 3.2 s, against 600 ms. At 300,000 signed operations a second the p99 was 355 to 431 ms, against 230. At 700,000 on seven machines it was 500 to 700 ms, and the send interval reached 500.

Unless stated, seven replicas, their load and the proxy shared 24 cores of an EPYC with AVX-512 IFMA, without link-time optimisation, beside builds at idle priority. **Those cores were 93 to 96% busy in every run,** and threads waited for a core twice as long as they ran.
No answer was wrong or missing in any run.

## The killed gateway

Each row is one run at 200,000 a second, with the changes of the rows above it. The clients are unchanged, so all 1,429 members go to the leader.

| Build | Longest wait, ms | Of rows due after the kill | The spare's own members | What the trace showed next |
|---|--:|--:|--:|---|
| `b385fea5` | 1,745; 1,305 | 1,745 | 989; 780 | Each lane queues 2,100 lines for output. The largest member stays 1.5 s behind for two seconds. |
| Lanes, news and the interval | 1,393 | 581 | 494 | Each queues 500 to 650. Only the repeats are late, and the resolver takes 330 ms of CPU time. |
| Newcomers pass the index together | 1,278 | 853 | 853 | The resolver reads 22 MB for 151 batches. The largest member's search takes 640 ms, at one turn in each run. |
| **In its place, a joint turn, and half of the turns for those that have more** | **800** | 553 | 401 | It reads 11 MB for 281 batches, and each block once. That search takes 44 ms. |

The three changes of the second row were not timed apart. The later rows also have the slower pages and the fix to the beat, and the last has the new backoff.

- **Lanes.** A group's lines that have more to do are served again for up to a millisecond, and what is still left waits in a second queue, of which each group takes two. In a model of 2,000 busy lines, a backlog of 40 ms takes under 80, where round robin takes 8 s.
  A larger quantum would have let ten floods make a round 25 ms. A second queue alone would fill with small members that have two messages.
- **News.** Every replica sees in the final blocks through which gateway each member sends. Only those members need to hear at once of that gateway. A queue of low priority for all news would have put theirs behind 7,000 others', and a member leaves a silent gateway by it.
- **The interval** used to shrink while any replica was down, because members that come from afar have no time to spare. That still holds below 1,000 connected members.
- **The resolver.** Passing only the index together was a wrong guess. What was missing was the order of the reads, and the largest member's share.

## The send interval

**The planned part swung.** It was computed from one period of 50 ms, so a moment in which the gateway did not run took it from 57 ms to 7 and back. Every stream that was told 7 then needed a response of its own. A rise still counts at once, and a fall now follows the average of half a second.

**The backoff held what a transient had wound up.** The first second of a load is slow, since memory is being faulted in. That took the integral past 100 ms, where it was held for the rest of the run.
These are the worst site's p99 in ms, from [the timed simulation](../../experiments/crowd/backoff.rs) of 10,000 members, for the seconds named.

| Controller | After a slow first second: 4 to 10 | After one slow moment: 6 to 12 | A cliff at 500,000 a second: 1; 2; 3; 4 to 10 | A slow moment every 1.7 s |
|---|--:|--:|--:|--:|
| Before | 230 to 234 | 236 | 214; 245; 230; 218 | 470 |
| It holds 1.15 times the value at which the queue began, and 10 ms | 169 to 179 | 163 to 199 | 543; 375; 453; 209 to 238 | not run |
| The same, with an integral that grows at a constant rate | 170 to 180 | 175 to 188 | 545; 480; 462; 217 to 254 | 511 |
| That, with twice the proportional gain after two periods | 169 to 178 | 167 to 184 | 494; 327; 611; 377 to 603 | 466 |
| **1.25 times and 25 ms** | 163 to 165 | 193 to 201 | 550; 368; 213; 211 to 213 | 486 |

The price is that a true cliff takes two more queues to find. The last row also made its tries at 25 ms a second, and each failed try cost 270 to 530 ms. So only the excess above the held value leaks that fast, and a try goes as slowly as before. That final form has passed the timed scenarios, but was not run through this table.
No controller helped where the capacity keeps dipping below the load.

**Pages slow with the backoff from 40 ms,** and not from 160. At a backoff of 100 ms the seven gateways wrote up to 44,000 pages a second beside 37,000 responses. With the slower pages, and 30,000 responses, the lanes took 4.65 cores in place of 5.19, and the generator's 3.36 in place of 3.91. That is one run each, and the second had a longer backoff, so part of the saving is its fewer messages. A payee hears of an offer later, by up to the backoff.

## All changes together

These runs alternated, with the same generator, and but for one row are from before the next section's change. The machine's load average was 100 to 200, from other work at idle priority, and that decided more than the build did.

| | `b385fea5` | With these changes |
|---|---|---|
| A gateway is killed at 200,000 a second: the longest wait, ms | 1,717 (and the 1,745 and 1,305 above) | 680; 892; 1,941 with 15% steal |
| The same, with the clients' spread over spares and the change below, not alternated | | 1,020; 667; 823, with the generator up to 153, 59 and 100 ms late |
| 240,000 a second, which is 300,000 for 30 cores: the worst site's p99, ms | 500; 377; 623 | 465; 348; 607 |
| Its whole payment's p99, ms | 912; 747; 1,102 | 902; 756; 1,227 |
| One gateway's share of 700,000, with no backoff: p99, ms; cores of its lanes | 32; 2.12 | 33; 2.18 |

**Neither target is shown to be met.** In the run of 680 ms, the p99 was about 240 before the kill, and a repeat has waited that long when its member moves. The gain at 240,000 is within the noise.
There the cores are full at any interval: with a backoff of 100 to 300 ms, the seven replicas take 17 cores and the generator and the proxy 5.7. The backoff then does what it should, and only less work for each operation, or more cores, can shorten it.

## The first lane

In every trace the first lane had the longest queues, up to three times the others', and was the last to drain. Besides its connections it went through every event of the whole cluster, to fill the feeds' queues, and the beat waited behind that.
The thread that groups each block for the feeds now does so too, which also saves two hand-overs for each block.

| Three replicas on 12 cores, 900 members, 150,000 a second, alternately | On the first lane | On the feeds' thread |
|---|---|---|
| The worst site's p99, ms | 99; 102; 91 | 90; 96; 88 |
| The longest wait, ms | 148; 124; 127 | 104; 116; 104 |
| A whole payment's p99, ms | 214; 210; 192 | 192; 196; 186 |
| Cores of all lanes and of the feeds' threads | 3.48; 3.16; 3.20 | 3.14; 3.10; 3.54 |

## The roofline of a gateway

One replica with 1,430 members at 100,000 signed operations a second has a gateway's share of 700,000, at an interval of 20 ms. It reads 28,800 messages a second, and writes as many responses and up to 6,250 pages. Its lanes take 2.1 cores, or 73 µs for each message with its 3.5 operations and 5 events.

| Work | µs for each message | The least, roughly counted |
|---|--:|--:|
| The kernel: one read, 1.2 writes, the poller, and 0.2 wake-ups. On loopback a write includes the receiver's TCP. | 20 | 10 |
| Connections, streams, frames and timers | 10 | 1 |
| The signature and its hashes | 6 | 4 |
| Allocating and copying | 7 | 1 |
| TLS: 2.2 records | 4 | 1 |
| Events and pages | 3 | 1 |
| Admission and budgets | 4 | 1 |
| Protobuf | 2 | 1 |
| Iterators, collections and the rest | 17 | 2 |
| **All** | **73** | **22** |

**The gap is not closed.** No function takes 5%. Some forty take 0.3 to 1% each, which is one miss of the cache for each visit, since a connection's state lies in about thirty allocations.
By those shares, prefetching all that is reachable would save 13% of the lanes' time. It was not built. What pays is fewer visits, which the interval and the pages' pace buy with latency.

Under 2.4 times the capacity, three replicas on 12 cores refused no batch and spent nothing on what they did not admit, since credit keeps that at the clients. They carried 406,000 to 500,000 a second during the surge and about 550,000 after it. The generator took 2.6 of the cores while it made the surge's rows.

## What failed

- **[A thread's own stack of small blocks](../../experiments/crowd/recycling.rs) in front of the allocator.** The allocator's free lists are cold, and it takes 6% of all CPU time. With the stack in three of seven replicas, its share of their lanes fell from 8% to 5%, and their other threads took 1.35 to 1.37 cores against 1.35 to 1.38. That does not pay for unsafe code under every allocation.
- **[Fewer polls of the generator's clients](../../experiments/crowd/fewer-polls.patch).** No poll for a page or a stale timer, and no look at a connection that has no output. The generator's lanes took 2.27 cores against 2.15.
  They cost 70 µs a message: the kernel 21, signing 10, and the client's protocol 8, and the rest is as flat as the gateway's. On separate machines at up to two million a second, a site's generator took at most one core and was at most 284 ms late, while its host withheld up to three.
- **Signing with stored nonces** would save a seventh of the generator. It was not tried, since it gives away the keys of whichever cluster the benchmark is pointed at.

# A crowd under overload

**Status:** partly replaced by [one send interval](send-interval.md), which has another backoff.

**Summary:** The send interval follows the queue up to 500 ms, a crowded gateway announces longer pauses between keep-alives, and near gateways spend their spare time on fewer signatures.

## The problem

[The whole target](../measurements/the-whole-target.md) carried 140,000 operations a second of a million. Its 10,000 members made batches of one, and changed gateways 12,000 times.

## The roofline

A batch costs a message at both ends, about four packets, and a signature on every replica. An operation in it costs a tenth of that or less.
A member that sends `r` operations a second, at an interval `T`, makes about `r / (rT + exp(-rT))` batches. By Zipf's law, 10,000 members with a million a second then make these:

| Interval | 10 ms | 30 ms | 100 ms | 250 ms | 500 ms |
|---|--:|--:|--:|--:|--:|
| Batches a second | 309,000 | 198,000 | 91,000 | 40,000 | 20,000 |

So the capacity depends on the interval, and a cap of 30 ms fixed it too low for those machines. Their tunnels carry 30,000 packets a second, which needs about 250 ms.
**No interval gives both that and a p99 of 150 ms.** These changes give up the latency for goodput while the overload lasts.

## What each change gave

Every figure is one run. The *simulated* ones are from `a_crowd_whose_small_batches_overload_the_cluster_sends_larger_ones`, run for 8 s: 10,000 members offer 500,000 a second, and a batch costs the executor 12.5 µs.
The others had three replicas and their load on four cores of a machine with a load average of 45 to 430, so read only counts and large differences.

| Change | Measure | Without | With |
|---|---|--:|--:|
| [The backoff](../../crates/admission/src/backoff.rs) | simulated goodput, from 4 to 8 s | 129,000 | 491,000, with a p99 of 270 to 510 ms |
| `keep_alive_ms` | simulated failovers | 133 | 0 |
| The same | TCP segments a second: 1,800 members send 1,500 a second, and wait 125 ms | 21,800 | 18,200 |
| No TCP probes on a connection that the replica pings, and keep-alives on a grid of 8 ms | the same | 23,800 | 21,800 |
| A feed leaves its replica when the payments do | `payment_p99_ms` with a paused gateway and 60 members | 3,195 | 398 |
| After a blackout, far replicas are dialled every 3 to 12 s, and the longer timeout is kept | until 3,600 members all had a gateway | 14.9 s | 7.7 s |
| The backoff, slower feeds, `keep_alive_ms` and shared batches together | goodput and failovers: 3,600 members offer 50,000 signed operations a second | 27,200; 2,657 | 45,700; 358 |

Slower feeds were not measured by themselves. Shared batches are a change to the benchmark: it had sent a member's offers and its acceptances through two `Submitter`s, and so signed twice for one message.
`Client::offer` and `Client::accept` always shared their batches.

## On a quiet machine

These are single runs of `05f27628`, with seven replicas and all their load on 32 cores without IFMA. No answer was wrong.

| Load | Result |
|---|---|
| The signed peak | A follower took 1.34 cores, with a p99 of 130 ms. [Before](../measurements/short-blocks-and-tables.md), it took 1.82 to 1.90, with 131. |
| 10,000 members at the peak, and a blackout | Every member had a gateway again within 4.5 s. The replicas took 2.7 s to serve. |
| 10,000 new members at once | They had measured every replica after 17 and 21 s. |
| 10,000 members, signed offers with references, 500,000 a second for 7 s | **It carried 208,000 a second,** with a p99 of 12.9 s and 2,109 failovers. The replicas and the load took about 25 cores. We did not trace what bound. |

The signed peak's gain includes other changes to the checks of votes and signatures. Its own part is the interval that [near gateways ask of members that sign](../../crates/admission/src/interval.rs), which by arithmetic halves the batches.
It adds up to 16 ms to waits at six sites, and nothing at the farthest.

## The backoff's shape

| Simulated | The p99 of each half second |
|---|---|
| It grows by a quarter, and falls by 3% and 2 ms, every 50 ms | 309 to 928 ms |
| The rate of messages rises by 0.15 a second at each step, in place of that fall | 277 to 808 |
| The same with 0.06 | 269 to 595 |
| The same with 0.15, and growth by 56% | 288 to 573 |
| **0.08, and growth by half from 8 ms** | 271 to 512 |

The capacity is a cliff, so each probe beyond it builds a queue at once. It pays to approach slowly and retreat fast.

The median member's delay does not show this overload by itself, because the fair queue lets small batches pass while they use up the executor. The oldest batch does show it, but so it does one member's flood.
It therefore counts only while the gateway gets over 10,000 messages a second, and [others are answered](../reviews/review-of-crowds.md). **Above that rate, a flooder can lengthen the interval of its gateway's other members.**

## Leaving a gateway

TCP repeats a lone lost packet after 200 ms or more, and the client left after 190. So in a crowd every such loss was a failover.
A gateway with 1,000 members now announces 150 ms between keep-alives, plus its backoff. Its clients still leave after 175 ms if the spare reports it down, and at once if the connection ends.
**The price is 490 ms where no other replica reports it:** when only the member's path has failed, or the spare has fallen silent too. At the longest backoff these are 675 ms and 2 s.

A stream must ask for this, since clients of 0.1.0 expect 50 ms. The Python client does not ask.

## What still binds

- **A message's cost has no peak to cut.** On the thread for members, switching tasks took 16%, sending 13%, receiving 7% and allocating 8%. No other function took over 3%.
  We take the rest for cache misses in the layers of `h2`, tonic and Tokio. Only a stream that bypasses those would come near TCP's 10 µs, and none was built.
- An answer and a page of a feed still leave in separate writes, from different threads.
- A new client still shakes hands with all seven replicas. Gateways could tell it their round trips to each other, from which three handshakes would find the nearest two.

## Wrong guesses

- Connecting seemed to be paced by the replicas. The benchmark connected 300 members at a time, and each wave spent 3 s on its pings.
- The first backoff fell only hyperbolically while any load lasted. By arithmetic, one election would have added over 10 ms to waits for a minute. Below 30 ms it now falls fast.

# One send interval, and a backoff that settles

**Status:** partly replaced by [a gateway in a crowd](a-gateway-in-a-crowd.md), which holds less of the backoff. 300,000 signed operations a second from 10,000 members still do not fit on one machine.

**Summary:** The interval is a planned part, bounded by the gateway's floor, plus a backoff that follows the leader's standing queue and holds what worked. The Rust client counts it from a message's first request.

## The problem

Seven replicas and 10,000 members on one machine carried about 190,000 of 300,000 signed operations a second, with a p99 of 10 s. The interval never left 30 ms meanwhile.
Five controls set it: the demand, a stretch for near gateways, another for signatures, the lateness of keep-alives, and [a backoff](crowds.md).

## What binds

These are single runs on a VM of 32 cores with AVX-512 IFMA, beside builds at idle priority, and without link-time optimisation.

| 300,000 a second offered | Cores that ran | Waited for a core |
|---|--:|--:|
| Members' connections, and feeds | 7.5 to 8.3 | 15 to 16 |
| The executor and its stages | 4.9 to 5.3 | 9 to 10 |
| The protocol, peers and log | 2.8 to 3.0 | 6 |
| The generator and its proxy | 5.7 to 6.2 | 9 to 10 |
| All | 22.7 to 24.0 | 42 to 46 |

| The farthest gateway's interval, held at | 150 ms | 80 | 50 | 30 | 20 |
|---|--:|--:|--:|--:|--:|
| Its messages a second | 5,900 | 7,300 | 7,700 | 7,300 | 6,700 |
| Thousands of operations a second that the leader admitted | 190 to 270 | 200 | 210 | 180 to 230 | 190 |

- **The interval was not the cause.** No value changed the rate. A block took 11 to 13 ms through the leader's executor in every sample, which is the three quanta that it is given. Its window was its measured rate times 12 ms,
  so every longer wait for a core lowered the rate, while the thread that applies the rules was a third busy.
- **The backoff was blind.** It looked at the largest members' queue only above 10,000 messages a second, and an overloaded gateway got 7,000. The median member waited 30 to 40 ms, far below its other trigger.
- **A longer interval saves little among small members.** Most of 10,000 send 3 to 10 operations a second, and each left at once unless another had just gone.
- There was no failover, retry or refusal in these runs, and credit only moved the backlog to the largest members' clients.
- The machine never ran more than 24 of its 32 cores, with over 40 threads waiting. We take that for the cost of waking a halted virtual CPU, and did not prove it.

## Counting from the first request

A member with `r` requests a second makes `r / (rT + exp(-rT))` messages if the interval `T` runs from its last message, and `r / (1 + rT)` if it runs from a message's first request. No request waits longer than `T` either way.
The second is 32% fewer at `rT = 1`, and 9% at 0.1. The price is a higher median.

| 5,000 members offer 100,000 a second on 16 cores, one run each, 11% steal | Messages a second | Carried | Worst p99 |
|---|--:|--:|--:|
| From the last message | 27,900 | 73,000 | 8.0 s |
| From the first request | 20,700 | 89,000 | 4.1 s |

That trial held every first request, and both sides had a trial of a wider window on the executor. The client that ships holds one under an interval of up to 30 ms only if it came while another was unanswered, as Nagle's algorithm does, so that a caller that pays one by one loses nothing.
The Python client signs each call by itself, so a shared message saves it less. It is unchanged.

## The backoff's shape

The timed simulation has 10,000 members who offer 500,000 a second, and a batch costs the executor 12.5 µs. Each figure is the worst site's p99 of half a second, in ms, from the third second on.

| Controller | p99 | Why |
|---|---|---|
| Multiplicative increase, and a rate that rises by a constant ([before](crowds.md#the-backoffs-shape)) | 271 to 512 | It keeps trying shorter intervals. |
| Proportional, with an integral that tends to four times the queue | failed the test's goodput: 432,000 | A period with too few answers read as no queue, so the interval fell from 484 ms to 15. |
| Proportional and integral, with a leak of a quarter a second | 272 to 493 | Each leak ends in a queue, and a queue of 40 ms at the leader costs its largest member 250. |
| **The integral grows only while the queue does, and is held for 8 to 128 s** | **226 to 228** | |

At 300,000 a second and 9 µs, the third swung between 146 and 416 ms, and the fourth stayed at 161 to 162.

A linear controller with gains low enough to be stable would keep a standing queue of about 20 ms, by calculation. The fair queue puts all of that on the largest members, so it is better to stay just clear of the limit and to try seldom.

A queue counts once it has stood for four periods of 50 ms. That of a stall only shrinks, so it adds nothing to the integral, and a stall of 95 ms adds at most 35 ms while its queue lasts.
**Near the limit a stall's queue does grow.** In the simulation at 300,000 a second, one of 95 ms then left the interval 22 ms longer.

## What it costs

- A flood that keeps the leader's queue growing looks like a crowd's overload. Up to 100 ms of the backoff can outlast it by two minutes.
- The client's own backoff for late replies stays. A gateway with a few members cannot tell their overload from one's flood, and that control slows only the member who has the queue.
- The lateness of keep-alives stays too, as a lower bound on the planned part. It is the only sign of input that has not been read.

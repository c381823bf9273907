# A benchmark that can show the targets

**Status:** current.

**Summary:** Most members run the client's protocol straight on their sockets, all answers go to one audit that forgets what it has judged, and `--one-site` presigns the other sites' batches. The generator misses its target of 4 cores.

## The problem

The load generator took 5 to 7 cores at 200,000 operations a second, and kept every row until the end. A trace could not have over about 4,000 members. Seven replicas and the national load do not fit on 32 cores.

## What was built

- The lean client shares the real one's protocol, signer and handshake, and has an HTTP/2 framer of its own. At least 5% of the members stay on the real client.
- Each load process hands its answers to one audit, which replays the log once, page by page. One replica's balances are listed, and the others are compared by header.
- Traces may hold offers. A row of kind `expired` is derived from the log's elapsed time, and checked against both parties' feeds.
- With `--one-site`, three voters are the lab's own program, which hands presigned batches to the gateway. The shipped program has nothing for it.

## Single runs

These had 32 cores without AVX-512 IFMA and 16 code generation units, before the fixes to ids were merged. No answer was wrong in a run that ended.

| Run | Worst p99, ms (real clients) | Load cores | Messages a second | Steal |
|---|--:|--:|--:|--:|
| 60,000 transfers a second | 126 (126) | 1.9 | 49,928 | 0.3% |
| 120,000 signed operations | 216 (159) | 2.4 | 24,716 | 17% |
| A step to a million | 216 (204) | 2.1 | 30,563 | 0.3% |
| 300,000 from 10,000 members, of which 188,000 were carried, partly under a profiler | 13,443 (11,174) | **4.98** | 52,478 | 1.5% |
| A million for 105 s, checked as it went | 6,808 (2,910) | 3.1, and 1.3 for the audit | 37,879 | 5.6% |
| A trace of offers, with 30 million accounts and 10,000 members, in 92 s | 166 (157) | 3.4 | 29,575 | 3.2% |
| `--one-site`, 700 members at 20,000, on a crowded machine | 127 | 0.6 | 2,153 | 3.1% |

## Too few lanes

Signed offers on capped links, and a step to a million, [measured slower](../measurements/fixes-and-the-lean-benchmark.md) than under 0.3.0. Crossing the programs showed that the generator was the cause.
Each figure below is the worst site's p99 in ms, of one run on 32 idle cores without AVX-512 IFMA. No answer was wrong or missing. Steal was at most 4% unless it is given, but was not recorded for 209 and 475.

| Generator | Replicas | 120,000 signed operations on 1 Gbit/s | A step to a million |
|---|---|---|---|
| 0.3.0 | 0.3.0 | 149, 136 | 148 |
| 0.3.0 | 0.4.0 | 137 | 150 |
| Lean, with 2 and 3 lanes | 0.3.0 | 160 | 1,627 |
| Lean, with 2 and 3 lanes | 0.4.0 | 180, 182, 209 | 423, 475 |
| The same lanes, with only real clients | 0.4.0 | 135 | 239 (16% steal) |
| Lean, with 6 and 8 lanes | 0.4.0 | 329 (15% steal) | 154 |
| **Lean, with 6 and 8 lanes, and a longer tick (chosen)** | 0.4.0 | 147, 135, 134 | 148, 147, 148 |

Two lanes took 1.97 cores, and three took 2.5. Their number came from a guess of 25 µs a message, and the true cost is about 60. The profile is flat, and its largest entry is signing, at 9%.
So there are now enough lanes to be about 30% busy. The price is their wake-ups: the generator takes 4.1 cores for the signed offers, against 2.5 before and 5.2 in 0.3.0.
The last row ran on another machine of the same kind, and did not alternate with 0.3.0. The plain peak stayed at 126 ms, in one run.

With 300 bytes of details the same signed offers gave 172, 162 and 159 ms, and 182 with only real clients. So that rise is not the lean client's.

## Presigned members under overload

`--one-site` took 87 s to drain 20 s of 400,000 operations a second, and 145 s for 12 s of a million. Neither run reached a verdict. The injectors did three things that no member does:

- They sent an acceptance before its offer was made, and then signed and sent it again until it took.
- They ignored the send interval, so their batches stayed small just when larger ones would have added capacity.
- They ignored the credit.

A [pacer](../../crates/lab/src/bench/one_site/pacer.rs) now lets a presigned batch pass only if a real client would send it. Otherwise its requests join the member's backlog, which is signed as one batch.
Every payer's answers reach the injectors through the benchmark's own process. The interval and the credit come from a ping on the gateway's public port, so the shipped program still has nothing for this.
We did not hold a whole batch until its acceptances were ready, since that would delay the offers in it. That option was not built.

| 10,000 members and 3 million accounts | Carried a second | Worst p99, ms | Presigned p99, ms |
|---|--:|--:|--:|
| 400,000 for 10 s, without the credit | all | 169 | 193 |
| 400,000 for 10 s | all | 253 | 223 |
| A million for 10 s, without the credit | 412,000 | 15,426 | 19,946 |
| A million for 8 s | 428,000, 412,000 | 11,272, 11,780 | 14,271 in the first |

Each of these runs ended, and every answer was right. The first two causes were removed together, so their shares are not known. The credit made no clear difference.
At a million, the generator was at most 32 ms late, and an injector took 1.2 cores. The best second carried 699,000. No thread of a replica was saturated, but many waited for a core.
The injectors still lack the client's own backoff for late replies, and they take one light member's credit for that of all.

## What is missed

- **The generator takes 4.5 cores for 10,000 members, and not 4.** That run had 9% steal. With ticks of 1 ms another took 4.8, and with half the lanes and ticks of 2 ms, 4.4. The ledger was overloaded in all three.
  About 50,000 messages a second take 3 cores by themselves, so fewer wake-ups will not be enough.
- **Two million transfers a second measure far slower than under 0.3.0, and the cause is not known.** The p99 was 4,133, 3,506 and 5,172 ms (the last with 9% steal), and 4,022 with only real clients, against 570 and 188 for 0.3.0 with its own generator.
  The generator was at most 47 ms late, and the median was 157 to 301 ms. One run with 8 lanes in place of 13 gave 505, but was 113 ms late. Running the generator of 0.3.0 against these replicas would tell whether the product is the cause. [That was done later](../measurements/where-the-tails-come-from.md).
- **Ten minutes at a million a second were not run.** Over 105 s the lab stayed within 1.8 GB, but the audit needed 18 s more. If it trails steadily, its backlog is not bounded.

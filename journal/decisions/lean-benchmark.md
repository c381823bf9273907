# A benchmark that can show the targets

**Status:** current.

**Summary:** Most members run the client's protocol straight on their sockets, all answers go to one audit that forgets what it has judged, and `--one-site` presigns the other sites' batches. Two of its targets are missed.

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

## What is missed

- **The generator takes 5 cores for 10,000 members, and not 4.** Its lanes are 78% of the profile. Waking threads is 14%, signing 8%, and drawing rows 3%, or 10% at a million a second, since every lane draws every row. Fewer lanes and a longer tick are untried.
- **`--one-site` collapses at high rates.** With 10,000 members it took 145 s to drain 12 s of a million a second, and 87 s for 20 s of 400,000. Neither run reached a verdict. The cause was not traced.
  Our guess is that presigned acceptances overtake their offers once the ledger is 400 ms behind, and are then signed and sent again with no bound. The injectors also ignore the gateway's backoff.
- **Ten minutes at a million a second were not run.** Over 105 s the lab stayed within 1.8 GB, but the audit needed 18 s more. If it trails steadily, its backlog is not bounded.

# Short blocks and the table verifier

**Summary:** Against `ce20f80f`, signed load and the others' wait beside a file are better, a million with references is worse in two runs of three, and the peak is unchanged.

The commits ran in turn, three times each, as release builds on one quiet machine with 32 cores and **no IFMA**. No answer was wrong or missing. The cases of a step and of packet loss were cut off by our time limit.

| Figure | `ce20f80f` | `7f55c082` |
|---|---|---|
| Peak: p99 in ms | 125, 125, 124 | 125, 125, 125 |
| Peak: cores of a follower | 0.78, 0.78, 0.74 | 0.75, 0.76, 0.76 |
| Peak: cores of the leader | 0.87, 0.87, 0.83 | 0.85, 0.86, 0.87 |
| Signed: p99 in ms | 261, 147, 145 | 131, 130, 131 |
| Signed: cores of a follower | 2.49, 2.44, 2.46 | 1.82, 1.85, 1.90 |
| Offers: p99 in ms; until both sides know | 124, 124, 125; 252, 252, 253 | 125, 125, 124; 252, 252, 251 |
| A file: all settled, in ms | 249, 261, 261 | 252, 243, 247 |
| A file: the others' p99 in ms | 167, 165, 179 | 137, 138, 142 |
| A million with references: p99 in ms | 556, 177, 183 | 220, 297, 193 |
| The leader killed at a million: stall in ms | 313, 273, 283 | 261, 280, 249 |
| The same: longest wait in ms | 654, 448, 441 | 394, 410, 384 |
| 100,000 payments from pain.001, in s | | 1.40, 1.40, 1.43 |
| The same from pacs.008 | | 1.24, 1.22, 1.28 |
| A pacs.002 of 100,000 | | 0.86, 0.80, 1.04 |
| A camt.053 of them all | | 2.15, 2.14, 2.27 |

The host withheld at most 4% of the CPU time, except for 7% in the first run of `ce20f80f` with the leader killed. Flow control and spreading had three more fixes after `7f55c082`, which were not timed.

# The figures of release 0.2.0

**Summary:** Every run behind the manual's figures, beside release 0.1.0 and the first baseline, and where each other target stands.

## Three runs of each

[The manual](../../docs/performance.md#other-loads) has the machine and the flags. All cases of `bf15cd4` ran, then all of `61f4444f`, three times over. The baseline ran once, after the first run of `bf15cd4`.
A † marks a run from which the host withheld 5% of the CPU time or more. Figures are in ms, or in cores.

| Case | `0765bc3` | `bf15cd4` | `61f4444f` |
|---|---|---|---|
| Peak: p99 | 124 | 128 †, 127 †, 123 | 124, 124, 125 |
| Peak: follower | 1.75 | 1.59, 1.54, 1.48 | 0.68, 0.70, 0.71 |
| Peak: leader | 1.91 | 1.80, 1.72, 1.65 | 0.78, 0.82, 0.82 |
| Step | 9,419 | 12,671 †, 8,815, 9,021 | 148, 147, 147 |
| File: settled | 655 | 469, 404, 385 | 236, 230, 241 |
| File: the others | 134 | 158, 149, 151 | 142, 137, 139 |
| Loss | | 133, 125, 124 | 126, 127, 126 |
| Silent leader | 511 | 324, 291, 312 | 322, 330, 315 |
| Killed leader | 437 | 248, 247, 245 | 248, 240, 238 |
| Silent leader with loss | | 540, 469, 463 | 267, 261, 296 |
| Flood: the others | | 206, 167, 168 | 186, 222, 179 |
| Four million | | | 9,537, 9,681, 9,933 |
| References | | | 162, 158, 159 |
| Thin and lossy | | | 132, 133, 132 |
| Killed at a million: stall | | 271, 289, 270 | 266, 266, 287 |
| Killed at a million: longest wait | | 8,126, 7,475, 7,642 | 442, 409, 436 |
| 10,000 members | | | 127, 126, 126 |
| Signed: p99 | | | 129, 128, 129 |
| Signed: follower | | | 1.33, 1.24, 1.26 |
| Offers: p99 | | | 124, 124, 125 |
| Offers: the payment's p99 | | | 252, 251, 252 |

The older builds lack the flags of most empty cells. On another such machine, `bf15cd4` had not ended the case of four million after 90 s, and its benchmark failed with 10,000 members.
We did not run it with 100 million accounts, since its seven replicas would take 112 GiB. That case takes nearly three minutes on the new build, which is why it ran once.

Each build was driven by its own benchmark, and [the new one's load is cheaper](../reviews/review-of-crowds.md). After `61f4444f`, the Rust gained two fixes that only crowds of 500 members or more reach, and some items moved between modules.

## Runs that say little

These single runs came last, when the host had become busy.

| Case | Flags | Result | Steal |
|---|---|---|---|
| A voter is replaced | `--seconds 8 --fault 3:replace:3` | a stall of 253 ms | 39% |
| Three closes | `--seconds 9 --close 3,5,7` | a p99 of 143 ms around them, and 229 otherwise | 43% |
| 10,000 members, and seven idle observers on half of the cores | `--members 10000 --load-processes 12 --accounts 300000 --observers 7 --reader-cores 16-31 --seconds 8 --measure-from 3` | a p99 of 248 ms | 0% |
| The same with 10,000 feeds and 50,000 reads a second | add `--feeds 10000 --reads-per-second 50000` | a p99 of 478 ms. All reads were answered, with a p99 of 1,081 ms. | 7% |

So **the observers' target is missed** on one machine, at a tenth of its reads: the voters' p99 should move by under 2 ms. The observers then took 8.7 cores and the load 9.5, while no voter took more than before.

## Other traffic and networks

These are single runs of `5ed294cf` at 1,000,000 transfers a second for 6 s, with real-time priority on a busy machine with IFMA. No answer was wrong or missing.

| Case | Floor | p99 |
|---|---|---|
| The usual traffic | 115 | 150 |
| Half of the load on one account | 115 | 151 |
| Uniform accounts | 115 | 1,376, and then 143 on a tmpfs |
| `continent.csv` | 46 | 94 |
| `oceans.csv` | 184 | 2,616, and then 237 on a tmpfs |

Other clusters shared the disk during the first five, so we repeated the two slow ones on a tmpfs. That points to the disk, and does not prove it. Chains through empty accounts have been timed only in the executor.

## Targets that were timed on other builds

| Target | Result | Runs |
|---|---|---|
| The whole target on separate machines | missed | [the whole target](the-whole-target.md#the-third-question) |
| 100 million accounts: a restart in 15 s, and a rebuild in 2 minutes | The restart was met once. The rebuild was met only with a short log, or at the peak load. | [coming back](../decisions/coming-back.md#seven-large-ledgers-on-one-machine) |
| 10,000 members connect within 10 s of a blackout | met once | [crowds](../decisions/crowds.md#on-a-quiet-machine) |
| A change of voters stalls for 250 ms, or 350 with three dead | met | [following handovers](../decisions/following-handovers.md) |
| A close moves the p99 by under 5 ms | met | [business days](../decisions/business-days.md#the-close) |
| A payroll of 100,000 in 3 s | met | [short blocks](short-blocks-and-tables.md) |
| 10,000 crash-safe payments a second from Python | met | [reads](../decisions/reads.md#python) |
| The archiver keeps up with a million a second | met | [the archive](../decisions/archive.md) |

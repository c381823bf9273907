# The figures of release 0.2.0

**Summary:** That release's figures and plots with every run, beside release 0.1.0 and the first baseline, and where each other target stands.

## The machine, the flags and the targets

These are of commit `61f4444f`, which is older than [the fixes of 0.3.0](cost-of-the-fixes-of-release-0-3.md). It ran on one virtual machine with 32 cores and no AVX-512 IFMA, which holds all seven replicas, the load and the emulated network. The replicas are real processes
with TLS, fsync, snapshots and history. There are 3 million accounts and 900 members, and the load is the peak of 60,000 unsigned transfers a second unless the case names another.

Each case ran three times, alternately with release 0.1.0 (`bf15cd4`), and the table has the ranges. No answer was wrong or missing. The host withheld at most 4% of the CPU time that this commit wanted, and up to 14% from 0.1.0.
**The machine was warmed first,** by touching its memory and by one heavy run. On a newly started virtual machine, the first step to a million a second has a p99 about twice as high.

| Case | Figure | 0.1.0 | `61f4444f` | Target | | Flags of `kestrel-lab bench` |
|---|---|---|---|---|---|---|
| The peak load | p99, ms | 123 to 128 | 124 to 125 | 123 | missed | `--seconds 12` |
| | cores of the busiest follower | 1.48 to 1.59 | 0.68 to 0.71 | 0.6 | missed | |
| | cores of the leader | 1.65 to 1.80 | 0.78 to 0.82 | 0.7 | missed | |
| A step to 1,000,000 a second | p99, ms | 8,815 to 12,671 | 147 to 148 | 150 | met | `--rate 15000 --surge 3:8:985000 --seconds 12` |
| One member sends a file of 200,000 as well | ms until all are settled | 385 to 469 | 230 to 241 | 220 | missed | `--seconds 7 --burst 3:200000` |
| | the others' p99, ms | 149 to 158 | 137 to 142 | 135 | missed | |
| Ten members flood it with 6,000,000 a second | the others' p99, ms | 167 to 206 | 179 to 222 | 150 | missed | `--seconds 8 --flood 2:3:6000000 --flooders 10` |
| 4,000,000 a second | p99, ms | did not end | 9,537 to 9,933 | 200 | missed | `--rate 4000000 --seconds 8 --measure-from 2` |
| 1,000,000 a second with references, on 1 Gbit/s | p99, ms | | 158 to 162 | 150 | missed | `--rate 1000000 --seconds 8 --measure-from 2 --reference-bytes 32 --link-mbit 1000` |
| 1% of packets are lost | p99, ms | 124 to 133 | 126 to 127 | 128 | met | `--seconds 12 --loss 1 --measure-from 2` |
| The same with references, on 100 Mbit/s | p99, ms | | 132 to 133 | 145 | met | add `--reference-bytes 32 --link-mbit 100` |
| The leader is killed | longest stall, ms | 245 to 248 | 238 to 248 | 230 | missed | `--seconds 7 --fault 4:kill-leader` |
| The leader goes silent | longest stall, ms | 291 to 324 | 315 to 330 | 280 | missed | `--seconds 7 --fault 4:pause-leader` |
| The same while 1% of packets are lost | longest stall, ms | 463 to 540 | 261 to 296 | 350 | met | `--seconds 8 --loss 1 --fault 5:pause-leader` |
| The leader is killed at 1,000,000 a second | longest stall, ms | 270 to 289 | 266 to 287 | 300 | met | `--rate 1000000 --seconds 8 --measure-from 2 --fault 4:kill-leader` |
| | longest wait, ms | 7,475 to 8,126 | 409 to 442 | 600 | met | |
| 10,000 members | p99, ms | failed | 126 to 127 | 130 | met | `--seconds 12 --members 10000` |
| Members [sign](../../docs/signing.md) every batch | p99, ms | | 128 to 129 | 125 | missed | `--seconds 12 --signed` |
| | cores of the busiest follower | | 1.24 to 1.33 | 1.3 | missed once | |
| Payments are [offers](../../docs/offers.md) that the payee accepts | p99, ms | | 124 to 125 | 125 | at the target | `--seconds 12 --offers` |
| | p99 until the acceptance is answered, ms | | 251 to 252 | 260 | met | |

A flood and a silent leader cost a little more than they did in 0.1.0. The following cases ran only once, on the same machine. *M* stands for `--rate 1000000 --reference-bytes 32`.

| Case | Result | Target | | Flags |
|---|---|---|---|---|
| 100 million accounts at 1,000,000 a second | a p99 of 740 ms | 150 | missed | `--rate 1000000 --seconds 8 --measure-from 2 --accounts 100000000` |
| | 8,817 MiB for a replica | 9,500 | met | |
| One end site sends 70% of a million a second | a p99 of 268 ms, with 14% of the CPU time withheld | 200 | missed | *M* `--link-mbit 1000 --seconds 6 --measure-from 2 --busy-site 0:70` |
| Three replicas are down at a million a second | a p99 of 303 ms | 240 | missed | *M* `--link-mbit 1000 --seconds 7 --measure-from 4 --fault 0.1:kill:1 --fault 0.1:kill:3 --fault 0.1:kill:4` |
| A million offers and acceptances a second | 542,000 are carried, with a p99 of 5 s | 150 ms | missed | *M* `--offers --seconds 4` |
| Executing uniform blocks of 2,000 | 574 ns a transfer | 300 | missed | `kestrel-lab exec --workload uniform --block 2000 --threads 1 --requests 2000000` |
| Undoing 400 such blocks | 46 ms | 30 | missed | |

## The plots

![Wait against load for the three pipelines](release-0-2/load.svg)

Each point is one run of 5 s on that machine, less its first second. The p99 is 159 ms at 1.5 million transfers a second, and 233 at 2 million.

![The loss of a leader at the peak load](release-0-2/leader-loss.svg)

`docs/figures/measure` takes such data again, and `docs/figures/plot` draws it. [This build's data](release-0-2) is beside the plots.

## Three runs of each

All cases of `bf15cd4` ran, then all of `61f4444f`, three times over. The baseline ran once, after the first run of `bf15cd4`.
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

# The figures of release 0.4.0

**Summary:** The daily peak has a p99 of 129 to 135 ms, against a target of 130. Signed offers without details meet their 128, and 10,000 members take 0.5 s where 0.3.0 took 11 to 14. Every other target that was timed is missed, and a starved gateway now costs over 600 ms.

## Method

`a684d417` stands for this release, whose last small fixes came later. `e79a9a1c` is 0.3.0, and `0765bc3` is [the first baseline](baseline.md). Each was built by `cargo build --release --locked`, and driven by its own benchmark with new seeds.
The machine was an otherwise idle virtual EPYC with 32 cores and no AVX-512 IFMA. Up to 80 GiB of its memory were touched once beforehand.

The old builds' cases ran, and then this release's, three times over. Each of those six turns began with an untimed load of 500,000 transfers a second for 3 s.
Cells list the runs in their order, and none is left out. Times are in ms. A case's first row gives the steal in brackets where it was 5% or more. No answer was wrong or missing.

To repeat a case, give its flags and `--patience 15` to `kestrel-lab bench`. These letters stand for flags:

| | |
|---|---|
| *B* | `--signed --offers --reference-bytes 32` |
| *D*, the daily peak | *B* `--details-bytes 300 --rate 120000 --link-mbit 1000 --measure-from 2` |
| *N* | *B* `--members 10000 --measure-from 3` |
| *M* | `--seconds 8 --measure-from 2` |

## Against 0.3.0

**Release 0.3.0 has no details, so its *D* is a lighter load.**

| Case | Flags | Figure | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|---|--:|
| The daily peak | *D* `--seconds 12` | worst site's p99 | 133, 165 (10%), 135 | 135 (6%), 131, 129 | 130 |
| | | a payment's p99 | 269, 307, 272 | 276, 271, 269 | 270 |
| | | follower's cores | 2.76, 2.57, 2.80 | 2.44, 2.41, 2.38 | 1.6 |
| Without details or capped links | *B* `--rate 120000 --seconds 12 --measure-from 2` | p99 | 135, 142, 134 | 128, 126, 126 | 128 |
| | | a payment's p99 | 270, 275, 270 | 264, 263, 263 | 260 |
| | | follower's cores | 2.77, 2.75, 2.81 | 2.02, 1.81, 1.73 | 1.3 |
| | | bytes of history for an operation | 118, 117, 118 | 113, 113, 113 | 100 |
| 10,000 members | *N* `--rate 300000 --seconds 12` | p99 | 10,803, 11,779, 13,702 | 470 (6%), 472, 486 | 150 |
| | | answered a second | 233,900, 215,900, 195,900 | 286,200, 286,700, 287,600 | |
| | | the generator's cores | 5.81, 5.60, 5.92 | 6.14, 6.37, 6.43 | 4 |
| The leader is killed | *D* `--seconds 8 --fault 4:kill-leader` | longest stall | 248, 261, 260 | 239, 252, 253 | 230 |
| | | longest latency | 389, 406, 393 | 383, 409, 397 | 350 |
| 60,000 transfers a second | `--seconds 12` | p99 | 124, 124, 124 | 124, 123, 123 | 122 |
| | | follower's cores | 0.70, 0.70, 0.73 | 0.69, 0.61, 0.61 | 0.45 |
| | | leader's cores | 0.80, 0.78, 0.83 | 0.80, 0.72, 0.72 | 0.55 |
| A step to a million | `--rate 15000 --surge 3:8:985000 --seconds 12` | p99 | 148, 148, 150 | 147, 145, 144 | 135 |

## Against the first baseline

These keep the default `--patience`, as the baseline's own runs did.

| Flags | Figure | `0765bc3` | 0.4.0 |
|---|---|---|---|
| none: 60,000 transfers a second for 30 s | worst site's p99 | 127 (7%), 131 (6%), 123 | 124, 124, 123 |
| | median at site 6 | 121.9, 121.3, 120.8 | 120.4, 120.4, 120.2 |
| | leader's cores | 1.92, 1.89, 1.92 | 0.77, 0.79, 0.75 |
| `--seconds 15 --fault 10:kill-leader` | p99 | 776, 843 (10%), 732 | 161 (5%), 156, 190 (29%) |
| | longest stall | 444, 486, 448 | 243, 242, 272 |
| | longest latency | 992, 1,132, 945 | 312, 316, 358 |
| `--seconds 8 --rate 1000000` | p99 | 10,467 (9%), 9,451, 9,822 | 181 (24%), 145, 145 |
| | answered a second | 583,600, 627,400, 612,100 | 989,700, 990,700, 990,400 |
| | leader's cores | 2.62, 2.77, 2.79 | 2.03, 2.14, 2.04 |

## Faults and floods

The time ran out before the third run of the last four cases.

| Case | Flags | Figure | 0.4.0 | Target |
|---|---|---|---|--:|
| The leader goes silent | *D* `--seconds 8 --fault 4:pause-leader` | longest stall | 325 (20%), 324, 314 | 280 |
| | | longest latency | 472, 483, 463 | 420 |
| A gateway goes silent | *D* `--seconds 8 --fault 4:pause:0` | longest latency | 7,094 (56%), 490, 429 | 380 |
| A gateway is starved of CPU time | *D* `--seconds 24 --fault 4:slow:2` | p99 | 601 (15%), 412, 315 | 250 |
| | | longest latency | 1,061, 660, 730 | 600 |
| A gateway is killed among 10,000 members | *N* `--rate 200000 --seconds 14 --fault 6:kill:1` | longest latency | 3,155, 1,416, 2,017 | 600 |
| Three replicas are down | *D* `--seconds 10 --fault 0.1:kill:1 --fault 0.1:kill:3 --fault 0.1:kill:4` | p99 | 250, 250, 250 | 210 |
| 1% of packets are lost | *D* `--seconds 12 --loss 1` | p99 | 214, 161 | 140 |
| Two million a second | *M* `--rate 2000000` | p99 | 236, 197 | 150 |
| A file of 200,000 | `--seconds 7 --burst 3:200000` | until all are settled | 232, 242 | 220 |
| | | the others' p99 | 137, 139 | 135 |
| Ten members flood | `--seconds 8 --flood 2:3:6000000 --flooders 10` | the others' p99 | 203, 210 | 150 |

## What the runs show

- **The daily peak meets 130 ms in one run of three.** Its range overlaps that of 0.3.0, which carried no details. Without details on either side, the ranges of the p99 and of the cores are well apart.
- **Shorter blocks seem to have bought latency with CPU time.** [An earlier build](the-lane-loop-and-the-lean-executor.md), on another host, had 135 to 136 ms and 2.13 to 2.18 cores at the daily peak. [The trials](../decisions/block-interval.md) have that change by itself.
- **A killed leader costs what it did in 0.3.0.** Bare transfers gain about 1 ms, and the step about 3.
- **A starved gateway is worse than in the one [earlier run](the-lane-loop-and-the-lean-executor.md#faults-and-floods),** which had a p99 of 223 ms and a longest latency of 532. Two of these runs had no steal. The cause was not traced.
- **A silent gateway once cost 7 s,** while the host withheld 56% of the CPU time. That is the likely cause, and it was not proved.
- **A killed gateway among 10,000 members costs seconds** on a quiet host too, and more than that earlier run's 926 ms.

## Not run

There was no time for the `ordered` and `serial` pipelines, nor for these. The figures here are of earlier commits.

| Case | Flags | Target | Measured earlier |
|---|---|---|---|
| 500 million older ids | *D* `--seconds 20 --aged-ids 500000000` | a p99 of 130 | [3,403](seven-replicas-on-one-disk.md#what-each-change-gave) |
| A replica is rebuilt | *D* `--seconds 60 --fault 30:wipe:2` | 160 | [6,819, or 161 with data in memory](seven-replicas-on-one-disk.md#what-each-change-gave) |
| One replica with 6.5 billion ids | *B* `--replicas 1 --wan none --rate 120000 --seconds 20 --aged-ids 6500000000` | 30 | [34 to 35](../decisions/id-reads.md#what-it-comes-to) |
| 100 million accounts | *M* `--rate 1000000 --accounts 100000000` | 150 | [740, in 0.2.0](release-0-2.md) |
| A million with references, on 1 Gbit/s | *M* `--rate 1000000 --reference-bytes 32 --link-mbit 1000` | 145 | [158 to 162, in 0.2.0](release-0-2.md) |
| One replica, three million unsigned operations a second | `--replicas 1 --wan none --offers --reference-bytes 32 --rate 3000000 --seconds 4 --measure-from 1` | 100 | |
| Three replicas, four million a second | *M* `--replicas 3 --rate 4000000` | 200 | |

[The national load](national-at-full-size.md) and [the half hour](half-an-hour-with-an-archiver.md) ran apart, on earlier commits.

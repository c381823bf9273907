# The work on speed beside release 0.4.0, on one machine

**Summary:** Ten cases of `59f1f8d7` and `2caee471`, alternately, on a quiet machine. Failures cost less, the daily peak is unchanged, and a crowd and a flood have become worse.

The machine had 32 cores of an AMD EPYC without AVX-512 IFMA, and the builds were as shipped. [The flags](release-0-4.md) are those of 0.4.0's cases. No answer was wrong or missing.
`2caee471` still had [the early catch-up](../decisions/majority-pace.md#what-failed-and-wrong-guesses), and lacked the last fixes to thin links. Times are in ms, and the share of CPU time that the host withheld is given where it passed 5%.

| Case | 59f1f8d7 | 2caee471 | Target |
|---|---|---|--:|
| The daily peak: p99 | 144, 132, 131 | 132, 152 (13%), 131 | 130 |
| Its whole payments: p99 | 286, 272, 271 | 272, 294 (13%), 270 | 270 |
| Its cores | 2.49, 2.50, 2.45 | 2.48, 2.40, 2.44 | 1.6 |
| 10,000 members at 300,000 a second: p99 | 865 (6%), 381, 496 | **1,165, 1,143, 462** | 230 |
| A step to a million: p99 | 147, 149, 146 | 156 (8%), 148, 146 | 135 |
| A flood: the others' p99 | 216 (8%), 197, 194 | **411, 267, 227** | 150 |
| The leader is killed: longest | 390, 393, 397 | 405, 416, 374 | 350 |
| The leader is silent: longest | 493, 496 (6%), 452 | 436, 438, 466 | 420 |
| A gateway is silent: longest | 477, 473, 475 | 426, 487, 407 | 380 |
| A gateway is starved: longest | 519, 855, 696 | 485, 520, 558 | 600 |
| Its p99 | 260, 624, 309 | 301, 322, 222 | 250 |
| A crowd's gateway is killed: longest | 2,947, 2,252 (7%), 1,411 | 721, 938, 1,319 | 600 |
| A large member's gateway is killed, over real TCP: longest | 884, 897, 883 | 276, 293, 262 | 600 |

## Without the early catch-up

`b385fea5`, from before the work on speed, then alternated with `a755c9dc` and [four switches](../../experiments/regression-switches.patch), each of which takes one change back. The machine was of the same kind.

| Case | b385fea5 | a755c9dc | With one change taken back |
|---|---|---|---|
| The crowd: p99 | 504, 506, 759 (12%) | 428, 434, 789 | The priority: 331, 374, 480 (7%). The backoff: 427, 1,424, 1,086 (10%). Half the depth: 1,062, 1,105, 2,050 (9%) |
| A flood: the others' p99 | 210, 216, 240 | **303, 243, 326** | The lanes' backlogs: 230, 416, 299. The priority: 259, 238 (8%), 225 |
| 1% of packets are lost: p99 | 183, 165, 2,360 (7%) | 160, 361, 158 | |
| A follower loses 5% of packets of 1,500 bytes, at 20,000 a second: longest | | **879, 649,** 380 | |
| The leader does | | 310, 247, 298 | |

So the crowd is no longer worse, and the backoff and the depth, which we had suspected, both help it. The flood is still worse. **Where seven replicas share their cores, the applying threads' priority seems to cost both,** though the ranges overlap.
The lossy follower took 334 ms in one run before the work on parity, on another machine, so that may be a regression too.

## After the repairs

`59f1f8d7` then alternated with `8eb0c97b`, on the same kind of machine. That build raises no thread's priority where replicas share a machine, has checksums in all rows, and puts parity on all paths for 250 ms after a first loss. No answer was wrong or missing.

| Case | 59f1f8d7 | 8eb0c97b |
|---|---|---|
| The daily peak: p99 | 154 (6%), 131, 135 | 132, 131, 130 |
| Its whole payments: p99 | 297 (6%), 271, 273 | 273, 271, 270 |
| Its cores | 2.56, 2.42, 2.45 | 2.56, 2.48, 2.44 |
| The crowd: p99 | 573, 379, 493 | 309, 352, 376 |
| A step to a million: p99 | 145, 147, 144 | 144, 145, 145 |
| A flood: the others' p99 | 186, 200, 191 | **236, 213, 287** |
| The leader is killed: longest | 409, 381, 412 | 366, 360, 403 |
| A follower loses 5% of packets of 1,500 bytes: longest | | 244, 289, **857** |

The crowd is now better than with 0.4.0 in each run. **The flood is still worse,** so the priority was not its only cause, and the lossy follower is not cured. Neither is traced. The changes were not timed singly.

The lossy follower's flags were `--packets --signed --offers --reference-bytes 32 --details-bytes 2000 --rate 20000 --members 210 --accounts 100000 --measure-from 2 --seconds 10 --fault 4:lossy:1:5`.

# The lanes' loop, the lean executor and the deeper pipeline, against 0.3.0

**Summary:** Signed offers take a follower 1.5 cores in place of 2.7, and 10,000 members at 300,000 a second wait 0.5 to 0.7 s in place of 12. Every latency target is still missed.

`e79a9a1c` and `ac32429b` ran alternately, three times each, on an otherwise idle EPYC with 32 cores and no AVX-512 IFMA. Each has its own load generator. The second has the first form of [the deeper pipeline](../decisions/deep-pipeline.md), and not the one that was kept.
No answer was wrong or missing. The runs are in their order, and steal is given in brackets where it was over 5%. **Only the third run of 0.3.0 had a quiet host.**

| Case | Figure | 0.3.0 | This build | Target |
|---|---|---|---|--:|
| 60,000 transfers a second | worst site's p99, ms | 128 (8%), 133 (26%), 125 | 124, 125 (6%), 123 | 122 |
| | follower's cores | 0.83, 0.84, 0.74 | 0.69, 0.69, 0.68 | 0.45 |
| 120,000 signed operations | p99 | 202 (9%), 260 (28%), 139 | 130, 133, 130 | 128 |
| | a payment's p99 | 373, 459, 274 | 270, 272, 270 | 260 |
| | follower's cores | 2.58, 2.22, 2.71 | 1.53, 1.58, 1.50 | 1.3 |
| | bytes of history for each | 116, 113, 117 | 111, 111, 111 | 100 |
| The same on 1 Gbit/s. **Only this build sends 300 bytes of details** | p99 | 230 (18%), 247 (22%), 139 | 135, 135, 136 | 130 |
| | a payment's p99 | 414, 428, 275 | 278, 277, 278 | 270 |
| | follower's cores | 2.38, 2.30, 2.73 | 2.18, 2.13, 2.17 | 1.6 |
| That, and the leader is killed | longest stall | 272 (14%), 297 (28%), 252 | 282 (14%), 247, 257 | 230 |
| | longest wait | 434, 985, 390 | 478, 402, 397 | 350 |
| 300,000 from 10,000 members | p99 | 15,054 (14%), 12,523 (12%), 11,994 | 508 (14%), 609 (17%), 731 | 150 |
| | the generator's cores | 4.74, 4.97, 5.62 | 5.35, 5.22, 6.12 | 4 |
| A step to a million | p99 | 182 (18%), 211 (14%), 148 | 149, 147, 149 | 135 |
| Two million a second | p99 | 2,252 (7%), 8,571 (29%), 1,056 | 6,218 (20%), 193, 488 (6%) | 150 |

[An earlier comparison](../decisions/deep-pipeline.md#the-options) had bare transfers about 15% slower with the lanes' loop and the lean executor. These runs do not show that, and its cause was not found.

## Faults and floods

Each of these ran once, at `1b5e5682`, which has the pipeline that was kept. Steal was at most 5%, and no answer was wrong or missing. The first six have the daily peak's load.

| Case | Measured, ms | Target |
|---|---|---|
| A gateway is starved of CPU time: p99; longest wait | 223; 532 | 250; 600, which are met |
| The leader goes silent: longest stall; longest wait | 293; 452 | 280; 420 |
| A gateway goes silent: longest wait | 468 | 380 |
| Three replicas are down: p99 | 250 | 210 |
| 1% of packets are lost: p99 | 224 | 140 |
| A replica is emptied: p99; longest wait | **3,576; 4,443** | 160; 400 |
| A gateway of 10,000 members' cluster is killed: longest wait | 926 | 600 |
| A file of 200,000: its time; the others' p99 | 239; 136 | 220; 135 |
| Ten members flood: the others' p99 | 212 | 150 |

The rebuild's run lasts a minute, so the shared disk's limit on writes may be part of its cause. That was not measured.

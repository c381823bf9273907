# Details, lanes and the index of ids, against 0.3.0

**Summary:** The replicas take up to a tenth less CPU time, and every target is still missed. With 500 million older ids, the daily peak has a p99 of 8 to 11 s, which was [traced later](../decisions/id-reads.md) to the shared disk.

`e79a9a1c` and `207650b5` ran alternately, three times each, on an otherwise idle machine with 32 cores and no AVX-512 IFMA. Each has its own load generator. The second lacks [the last fix of the lanes](../decisions/member-lanes.md), `1dc33868`.
No answer was wrong or missing. The runs are in their order, and steal is given in brackets where it was over 5%.

| Case | Figure | 0.3.0 | This build | Target |
|---|---|---|---|--:|
| 60,000 transfers a second | worst site's p99, ms | 127, 126, 125 | 125, 124, 124 | 122 |
| | follower's cores | 0.80, 0.77, 0.75 | 0.70, 0.70, 0.68 | 0.45 |
| 120,000 signed operations | p99 | 155 (8%), 142, 136 | 148, 133, 138 | 128 |
| | a payment's p99 | 293, 277, 270 | 281, 268, 273 | 260 |
| | follower's cores | 2.61, 2.76, 2.80 | 2.57, 2.58, 2.62 | 1.3 |
| The same on 1 Gbit/s. **Only this build sends 300 bytes of details** | p99 | 170 (7%), 137, 137 | 243 (11%), 178 (7%), **10,509** (33%) | 130 |
| | a payment's p99 | 313, 273, 274 | 440, 338, 10,902 | 270 |
| That, with 500 million older ids | p99 | it has no such option | **11,170, 8,247, 8,667** | 130 |
| One replica with 6.5 billion older ids, once | p99 | | **2,021** | 30 |
| | memory, MiB | | 2,439 | 4,096 |
| 300,000 from 10,000 members | p99 | 12,123, 12,391, 11,337 | 10,484, 10,945, 10,964 | 150 |
| | the generator's cores | 5.46, 5.63, 5.81 | 4.78, 4.77, 4.71 | 4 |
| A step to a million | p99 | 148, 148, 148 | 148, 147, 147 | 135 |

No run with details had low steal, so their cost is not shown here. [Earlier single runs](where-the-tails-come-from.md) gave 145 to 163 ms.

The aged runs had at most 3% steal, so that result is real. The first suspect is the one thread on which a gateway searches for the ids that its filters do not rule out. Seven replicas also shared one disk.
The older ids fill [the index's files](../decisions/id-index.md) but not the ledger's table, so the memory is understated by up to 2 GB.

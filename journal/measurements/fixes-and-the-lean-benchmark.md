# The fixes of 0.4.0 and the lean benchmark, against 0.3.0

**Summary:** The release build is nearly halved and the peak is as before. Signed offers on capped links, and a step to a million, measured slower, which was [the load generator's fault](../decisions/lean-benchmark.md#too-few-lanes).

`e79a9a1c` and `0207b724` ran alternately, three times each, on an otherwise idle machine with 32 cores and no AVX-512 IFMA. The second has every fix but those of dates. **Each has its own load generator,** so a difference may be the product's or the benchmark's.
No answer was wrong or missing. Steal was 0 to 10%. The runs are in their order.

| Case | Figure | 0.3.0 | This build | Target |
|---|---|---|---|--:|
| 60,000 transfers a second | worst site's p99, ms | 127, 131, 125 | 126, 125, 125 | 122 |
| | follower's cores | 0.85, 0.87, 0.78 | 0.82, 0.81, 0.73 | 0.45 |
| 120,000 signed operations | p99 | 176, 169, 148 | 179, 164, 163 | 128 |
| | a payment's p99 | 324, 313, 284 | 322, 303, 302 | 260 |
| | follower's cores | 2.62, 2.61, 2.70 | 2.37, 2.35, 2.32 | 1.3 |
| The same on 1 Gbit/s, without details | p99 | 143, 157, 139 | **193, 260, 195** | 130 |
| | a payment's p99 | 277, 294, 274 | **333, 402, 339** | 270 |
| 300,000 from 10,000 members | p99 | 13,001, 14,555, 13,498 | 13,517, 13,468, 13,631 | 150 |
| | the generator's cores | 5.44, 5.59, 5.52 | 4.98, 5.05, 4.84 | 4 |
| A step to a million | p99 | 166, 156, 152 | **292, 929, 175** | 135 |
| A cold release build, once | seconds | 384 | 209 | half |

The generator is the first suspect. Before the fixes to ids were merged, [single runs](../decisions/lean-benchmark.md#single-runs) gave 216 ms for the step, and for signed offers the members on the real client waited 159 ms against 216 for all.
Running this benchmark with `--real-clients 100`, and against the replicas of 0.3.0, would tell the two apart.

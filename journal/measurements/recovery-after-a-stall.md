# Recovery after a stall

**Summary:** At `5962698b`, no wait of over 600 ms remains 14 s after an outage of all seven replicas at the daily peak. Steady load costs what it did in 0.4.0.

Seven replicas and the load ran on one quiet machine of 32 cores, over the emulated network. Each case ran three times, alternately with `59f1f8d7`, and each cell has the three runs.
The host withheld up to 8% of the CPU time, and a latency says little above 5%.

## Steady load

| Case | Build | Worst site's p99, ms | Busiest follower, cores | Steal, % |
|---|---|---|---|---|
| The default load | 0.4.0 | 123, 124, 124 | 0.61, 0.70, 0.67 | 0, 1, 0 |
| | `5962698b` | 123, 124, 124 | 0.62, 0.69, 0.68 | 0, 0, 0 |
| The daily peak | 0.4.0 | 164, 142, 130 | 2.62, 2.44, 2.41 | 1, 6, 1 |
| | `5962698b` | 132, 135, 142 | 2.47, 2.49, 2.50 | 1, 1, 6 |

The daily peak is `kestrel-lab bench --signed --offers --reference-bytes 32 --details-bytes 300 --rate 120000 --link-mbit 1000`. Neither build meets its targets of 130 ms and 1.6 cores.

## The way back to normal

*Normal* is when the last wait of over 600 ms ended, in seconds from the start of the run. The latencies are those from the second named in *From* on. The data was in memory.

| Case | Normal, s | From | Worst site's p99, ms | Longest wait, ms | Steal, % |
|---|---|---|---|---|---|
| A payee falls behind and comes back | 20, 19, 19 | 22 | 143, 129, 130 | 185, 142, 143 | 8, 2, 4 |
| Members repeat what they have sent | 20, 19, 19 | 22 | 136, 128, 129 | 153, 139, 148 | 8, 0, 3 |
| All seven are down from 6 to 16 s, at the daily peak | 30, 27, 27 | 32 | 189, 129, 128 | 223, 139, 139 | 1, 1, 0 |
| 10,000 members surge from 100,000 to a million operations a second | 22, 26, 23 | 30 | 131, 131, 129 | 145, 143, 141 | 0, 1, 0 |
| The same surge on 0.4.0, in an earlier set of runs | 31, 22, 21 | 30 | 131, 129, 129 | 608, 140, 137 | 1, 2, 1 |

The first three cases were not run on 0.4.0 here. One run of the outage missed its target of 160 ms, and the cause was not sought.

# The baseline

**Summary:** The first commit that did the whole job, against which later work is measured.

Commit `0765bc3`, tagged `baseline`, is the first that we measured doing the whole job: seven real processes with TLS,
fsync, snapshots and history, driven through the public client, with every answer checked. Later work is measured against
it.

On a quiet 32-core VM (AMD EPYC), three runs each with new seeds, at the defaults of `kestrel-lab bench` (60,000/s,
3 million accounts, the reference network). Every transfer was answered, and none wrongly.

| `kestrel-lab bench ...` | Worst site's p99, ms | Median at site 6, ms | Answered a second | Cores, leader |
|---|---|---|---|---|
| (speculative, 30 s) | 128.1, 130.4, 128.1 | 122.0, 123.9, 122.2 | 59,900 | 1.8 to 1.9 |
| `--seconds 15 --pipeline ordered` | 619, 726, 560 | 178, 180, 177 | 59,500 | 1.9 to 2.0 |
| `--seconds 15 --pipeline serial` | 12,985, 10,958, 12,449 | 260, 261, 258 | 42,300 to 45,700 | 0.8 |
| `--seconds 15 --fault 10:kill-leader` | 808, 887, 761 (longest stall 461, 481, 441) | 122, 125, 122 | 59,600 | 1.9 to 2.0 |
| `--seconds 8 --rate 1000000` | over 10,000 | | 540,000 to 581,000 | 2.5 to 2.8 |

**The p99 of `ordered` and `serial` here is not a fair figure for them.** The gateways' throttle took their longer way for
a queue and held the heaviest members back (see [backpressure](../decisions/backpressure.md)). Their medians are sound. The comparison
of the three pipelines in [the plots of 0.2.0](release-0-2.md#the-plots) was made after that was mended.

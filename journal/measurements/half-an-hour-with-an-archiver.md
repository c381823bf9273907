# Half an hour with an archiver, a rising floor and faults

**Summary:** Seven replicas answered 27.8 million operations rightly through 19 faults, with flat memory, log and history. Snapshots and their open files grew for the whole run, and stop only when the table of ids has wrapped. Latency is not shown to be flat, since the machine was overloaded.

## The run

[`docs/figures/soak OUT 31 --dir /dev/shm/soak`](../../docs/figures/soak) ran once, with the programs of `aebb9ef3`.

| | |
|---|---|
| Load | 15,000 signed operations a second, which are 7,500 offers with an id, a 32-byte reference and 140 bytes of details, and their acceptances. 900 members, 3 million accounts and the reference network |
| Age | A full table of ids, and 34 million made-up ids in the index |
| Retention | 256 MiB, or 80 s. The archiver had its defaults, and wrote to SeaweedFS. It raised the floor 25 times |
| Machine | 32 cores with no steal, shared with builds and simulations at a load average of 200 to 400. The run took about 7 cores. The replicas' files were in memory |

All 27,847,877 operations were answered, and none wrongly. No replica crashed, and all seven ended with one header. `kestrel audit` then executed the archive's 389,276 blocks, and found it sound.

Latencies are in ms, over all sites. The p50 and the p99 are the medians of those of each 100 ms, so they leave out a fault's moment. The other figures are the greatest of any replica in that minute, in MiB. The archiver's lag is in seconds.

| Minute | Faults | Load | p50 | p99 | Longest | RSS | Files | Threads | Log | Snapshots | History | Ids | Disk | Archiver's RSS | Lag | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 |  | 395 | 100 | 131 | 206 | 2,255 | 41 | 46 | 150 | 701 | 195 | 321 | 1400 | 2,095 | 10 | 1 |
| 1 | kill:2 start:2 | 366 | 102 | 130 | 260 | 2,283 | 41 | 78 | 316 | 1036 | 358 | 322 | 2044 | 2,095 | 1 | 5,323 |
| 2 |  | 327 | 99 | 129 | 397 | 2,315 | 55 | 73 | 359 | 1466 | 520 | 327 | 2648 | 2,081 | 1 | 21,766 |
| 3 | pause-leader heal | 402 | 116 | 152 | 337 | 2,351 | 46 | 47 | 188 | 1484 | 501 | 324 | 2493 | 2,137 | 5 | 39,829 |
| 4 | kill-archiver start-archiver | 406 | 114 | 151 | 224 | 2,379 | 54 | 45 | 290 | 1513 | 527 | 264 | 2522 | 2,150 | 27 | 39,829 |
| 5 |  | 350 | 115 | 150 | 383 | 2,382 | 56 | 45 | 292 | 1561 | 648 | 190 | 2692 | 2,232 | 52 | 50,680 |
| 6 | wipe:4 | 334 | 121 | 162 | 323 | 2,382 | 52 | 58 | 158 | 1595 | 713 | 155 | 2646 | 2,232 | 4 | 76,843 |
| 7 | restart-leader | 282 | 148 | 206 | 642 | 2,381 | 62 | 46 | 237 | 1624 | 540 | 106 | 2495 | 2,232 | 5 | 90,670 |
| 8 |  | 257 | 147 | 214 | 907 | 2,318 | 61 | 46 | 382 | 2282 | 561 | 83 | 3352 | 2,232 | 6 | 103,700 |
| 9 | isolate:1 heal | 244 | 132 | 170 | 515 | 2,318 | 55 | 46 | 286 | 1716 | 519 | 62 | 2477 | 2,232 | 5 | 115,907 |
| 10 | pause-archiver | 226 | 127 | 167 | 297 | 2,318 | 70 | 45 | 264 | 1756 | 593 | 45 | 2689 | 2,232 | 5 | 115,907 |
| 11 | resume-archiver | 237 | 131 | 178 | 519 | 2,318 | 64 | 47 | 276 | 1795 | 611 | 32 | 2737 | 2,232 | 13 | 125,877 |
| 12 | reboot:5 | 247 | 114 | 149 | 483 | 2,306 | 58 | 46 | 355 | 2478 | 642 | 18 | 3335 | 2,232 | 3 | 146,752 |
| 13 | kill:0 kill:3 kill:6 start:0 start:3 start:6 | 249 | 147 | 217 | 1,348 | 2,306 | 92 | 47 | 335 | 1897 | 525 | 18 | 2765 | 2,224 | 5 | 159,921 |
| 14 |  | 249 | 139 | 193 | 685 | 2,232 | 69 | 46 | 343 | 2459 | 506 | 18 | 3214 | 2,226 | 5 | 172,381 |
| 15 | handover | 255 | 141 | 190 | 664 | 2,251 | 73 | 46 | 364 | 2257 | 511 | 18 | 3163 | 2,150 | 5 | 185,181 |
| 16 | kill:2 start:2 | 267 | 114 | 145 | 396 | 2,252 | 122 | 46 | 288 | 2068 | 513 | 18 | 2857 | 2,157 | 1 | 197,262 |
| 17 |  | 300 | 121 | 159 | 568 | 2,254 | 71 | 47 | 372 | 2722 | 509 | 17 | 3671 | 2,142 | 5 | 209,114 |
| 18 | pause-leader heal | 298 | 125 | 167 | 478 | 2,318 | 73 | 45 | 260 | 2186 | 510 | 17 | 2914 | 2,175 | 5 | 223,359 |
| 19 | kill-archiver start-archiver | 275 | 108 | 142 | 353 | 2,318 | 74 | 46 | 220 | 2243 | 517 | 17 | 2994 | 2,171 | 28 | 237,555 |
| 20 |  | 236 | 135 | 195 | 621 | 2,318 | 71 | 44 | 238 | 2278 | 659 | 17 | 3193 | 2,128 | 88 | 237,555 |
| 21 | wipe:4 | 246 | 137 | 188 | 397 | 2,318 | 76 | 58 | 200 | 2343 | 855 | 19 | 3411 | 2,160 | 148 | 237,555 |
| 22 | restart-leader | 231 | 144 | 200 | 727 | 2,318 | 80 | 46 | 278 | 2384 | 1037 | 21 | 3738 | 2,382 | 198 | 240,687 |
| 23 |  | 248 | 123 | 163 | 708 | 2,263 | 81 | 47 | 315 | 2434 | 1207 | 23 | 4003 | 2,380 | 68 | 293,126 |
| 24 | isolate:1 heal | 250 | 139 | 184 | 595 | 2,263 | 82 | 48 | 165 | 2509 | 798 | 24 | 3476 | 2,374 | 5 | 293,126 |
| 25 | pause-archiver | 230 | 132 | 178 | 437 | 2,263 | 83 | 46 | 265 | 2553 | 510 | 24 | 3411 | 2,403 | 4 | 305,419 |
| 26 | resume-archiver | 226 | 127 | 170 | 528 | 2,263 | 87 | 48 | 232 | 2614 | 599 | 23 | 3502 | 2,409 | 13 | 312,956 |
| 27 | reboot:5 | 218 | 132 | 181 | 411 | 2,253 | 82 | 46 | 276 | 3019 | 632 | 22 | 3797 | 2,427 | 5 | 331,159 |
| 28 | kill:0 kill:3 kill:6 start:0 start:3 start:6 | 246 | 188 | 286 | 20,178 | 2,253 | 91 | 48 | 255 | 3057 | 520 | 21 | 3857 | 2,409 | 6 | 343,621 |
| 29 |  | 273 | 149 | 239 | 13,725 | 2,457 | 91 | 51 | 283 | 2919 | 502 | 20 | 3639 | 2,415 | 7 | 352,612 |
| 30 |  | 263 | 132 | 185 | 462 | 2,450 | 92 | 46 | 308 | 2808 | 566 | 20 | 3677 | 2,205 | 6 | 365,976 |

## What was flat

- **Memory.** The replica that never restarted had 2,190 MiB after two minutes and 2,211 after 28. The stall below left it with 2,299.
- **Threads, sockets and CPU time.** That replica had 42 threads and then 41, and took 0.58 to 0.76 cores in each five minutes, with no rise.
- **The log** stayed under 400 MiB.
- **The history** stayed at two to three times its retention, since the floor rises once a minute and deletion waits for a sealed snapshot.
- **The archiver** kept 2.1 to 2.4 GiB, and was within 10 s of the ledger except after its own faults. The kill in minute 19 had it execute 19 minutes of blocks again, which took 3.5. The floor stood meanwhile, and the history reached 1,207 MiB.

## What grew

**The snapshots grew by 45 MiB a minute,** from 1.4 GiB to 2.7 on the replica that never restarted, and its open files from 43 to 81. Each new layer is one more open file, and no old one was deleted.
The first two snapshots are whole, and [stay until all their chunks are rewritten](../decisions/incremental-snapshots.md#keeping-the-deltas-in-bounds). Most chunks hold the table of ids, which takes 74 minutes to wrap at this load.

Two runs of a lone replica with a full table made it wrap sooner. No answer was wrong in either. The first was signed, and the machine did not keep up with it at times.

| Ids a second | The table wraps after | Snapshots, MiB |
|--:|--:|---|
| 60,000 | 560 s | 4,023 in 34 files at 530 s, and still growing when the run ended |
| 130,000 | 260 s | 3,522 at 260 s. Both whole layers were gone by 290 s, and it then stayed between 2,250 and 2,720, in 16 to 18 files |

So the growth ends when the table has wrapped, at five to six times the ledger's 700 MiB, and settles at about three and a half. That is more than the 1.5 for each of two chains that the design expects.
At the long run's load the peak would be about 4.7 GiB (calculated), which with the log is a little over the 5 GB that the manual allows. It was not run that far.

The run also showed that [the days of disk were overstated](../bugs/storage/undated-first-block-hides-growth.md) on a ledger's first day.

## Latency

The median p99 was 134 ms in the first five minutes, and 172, 175, 155, 184 and 194 in the later ones. Minutes 16 and 19 were back at 145 and 142, and the replicas' CPU time did not rise.
So the machine is the likelier cause, but this run cannot rule out a drift. Until minute 28, the longest latency was 1.3 s, with three replicas down.

**In minute 28 some operations took 20 s,** and that puts the worst site's p99 of the whole run at 1,047 ms. Three replicas were started at once beside a bare majority.
The kernel gave the whole run a fixed share of the cores. While the three loaded their snapshots, each of the other four got 0.45 cores in place of 0.8, and their leader heard from no majority.
The stall began 2 s after the starts, and 12 s before any of the three opened a link, so it was not their catching up. The same fault in minute 13 cost at most 1.3 s.

A first trial had about half the cores that it needed. After a pause of its leader, members kept moving between gateways, the rate fell as low as 25 a second, and it had not recovered a minute later.
The emulated network was starved too. That resembles [a known issue](../bugs/clients/overloads-that-drain-too-slowly.md), and was not traced.

A killed replica served again after 8 to 19 s, or 16 to 31 s when three started together. An emptied one took 19 and 23 s. On this machine those say nothing of the target of 5 s.

## What it does not show

- **The average load.** The sizing counts 15,000 payments a second, and this was half of that.
- **A disk.** No sync waited for one. With the data on a tmpfs there is also no boot marker, so each restart counted as a reboot.
- **An old index of ids.** The made-up ids lay below the floor, and were swept out by minute 12. Each `since` was a recent height.
- **A long history or an old archive.** No volume of segments filled, and the archive reached 7 GB.
- Members' reads, observers, closes of a day, and faults of the archive's store.

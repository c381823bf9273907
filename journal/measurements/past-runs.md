# Runs up to `041183e`

**Summary:** Every target with its figure on earlier commits, what the audit's fixes cost, the three pipelines, rebuilds, overloads and attacks.

This was the page on performance until `bf15cd4`. "Now" and "the present code" mean the commit that each section names.

The number that matters is the p99 wait at the worst site, at 60,000 transfers a second, timed from when each was due. On the
reference network three hops take 115 ms, and Kestrel's **p99 is 125 to 127**. Before the audit's fixes it was 122 to 123, and 136 on seven small VMs with real TCP, where a bare probe over the same hops gives 124.

**Since those fixes, Kestrel no longer carries a million transfers a second.** [What they cost](#what-the-audits-fixes-cost) has the only figures of the present code. All others on this page are from before
[balance proofs got a tree of their own](../bugs/security/S6-admitted-exposures.md#cost), which about doubled the time to execute a transfer, and added 62 bytes to an account.

## The latest figure for each target

These are from before the audit's fixes. Where [the next section](#what-the-audits-fixes-cost) has a figure, that one counts.

Times are in ms, and are the worst site's. Unless stated they are from one 32-core VM, with every run shown. *Steal* is the share of the CPU time that its host withheld. Every answer was checked, and
none was wrong or missing. `docs/figures/brief 'FLAGS'` repeats a run. The binaries of `daf6a29` also held that patch for spreading blocks which one row names, but switched off.

| | Target | Measured | | Commit | Flags |
|---|---|---|---|---|---|
| **Load** | | | | | |
| The peak, p99 | 122, as on `a5b02d1` | 122.0, 123.0, 123.3 | about 1 over | `bd6b1fc` | `--seconds 12` |
| Cores at peak: follower, leader | 0.7, 0.85 | 1.32 to 1.35, 1.48 to 1.51 | **missed** | `bd6b1fc` | |
| The same with blocks of 4 ms | | 0.99 to 1.03, 1.15 to 1.20, at a p99 of 124.1 to 124.9 | | `bd6b1fc` | `--set tuning.block_interval_us=4000` |
| A step to 1,000,000/s, p99 | 200 on a quiet machine | 180, 182, 182, 189 with a steal of 2% or less. With 4 to 11%: **252, 279, 1,167, 2,274, 2,445** | met only when quiet | `bd6b1fc` | `--rate 15000 --surge 5:15:985000 --seconds 22` |
| The same as a new machine's first run | | 2,274, at a steal of 9% | | `bd6b1fc` | |
| A file of 200,000: all settled | 300 | 293, 303, 329 | **missed** in two | `bd6b1fc` | `--seconds 7 --burst 4:200000` |
| The others meanwhile | 130 | 143, 148, 156 | **missed** | `bd6b1fc` | |
| The others beside ten flooders | 150 | 174, 175, 206 | **missed** | `bd6b1fc` | `--seconds 7 --flood 2:2:3500000 --flooders 10` |
| Beside one, and beside twenty | 150 | 160; 196 | **missed** | `daf6a29` | `--seconds 6 --flood 2:2:3000000` |
| The step on `oceans.csv` and on `continent.csv` | floor + 85 | floor + 74; + 77 | met | `daf6a29` | `--wan crates/wan/networks/…` |
| The file on `oceans.csv`: all settled; the others | floor + 185; + 15 | floor + 141; + 32 | **the others missed** | `daf6a29` | |
| A flood when disks or the leader's link are short | 250 | 165 to 215, simulated | met there | `bd6b1fc` | |
| A minute of overload on 2 and 4 cores | 90% of the best goodput | not measured since [`5578263`](#a-minute-of-overload) | | | |
| Cores of a follower at 15,000/s | 0.45 | 0.94, and 0.68 with blocks of 4 ms | **missed** | `daf6a29` | `--rate 15000` |
| 2,000,000/s | p99 250 | 1.24 to 1.52 million a second are carried | **missed** | `daf6a29` | `--rate 2000000 --seconds 6` |
| 32-byte references: the peak on 100 Mbit/s; 1,000,000/s on 1 Gbit/s | p99 135; 250 | Neither fits. With [a patch](../../experiments/spreading.patch): 128, 136, 156; 850,000 to 980,000 a second are carried | **missed** | `daf6a29` | |
| **A bad day** | | | | | |
| 1% loss: p99, p99.9 | 130, 150 | 123 to 126, 127 to 128 | met | `bd6b1fc` | `--loss 1 --measure-from 2` |
| 0.1% loss | 130, 150 | 133, 137 in one run with a steal of 17% | **p99 missed** | `daf6a29` | `--loss 0.1` |
| 1% loss on `oceans.csv` and on `continent.csv`, p99 | floor + 15 | floor + 18; **+ 135**, with one stall of 177 that is not explained | **missed** | `daf6a29` | |
| 1% loss in bursts of 20 ms | 140 | 135, 136, 139 | met | `bd6b1fc` | `--loss-burst-ms 20` |
| Leader killed: the stall's median, its worst | 200, 260 | 251, 256 in six runs | **median missed** | `bd6b1fc` | `--seconds 7 --fault 4:kill-leader` |
| Leader paused or cut off | 250, 320 | 330, 366 in nine runs | **missed** | `bd6b1fc` | `4:pause-leader`, `4:isolate-leader` |
| Killed and paused, on `oceans.csv`; on `continent.csv` | the network alone takes 249; 78 | 261 and 388; 126 and 219 | | `daf6a29` | |
| Leader paused at 1% loss | 320 | 547, 563, 570 | **missed** | `bd6b1fc` | `--loss 1 --fault 5:pause-leader` |
| Any 1, 2 or 3 replicas down | floor + 10 | 58 of 63 sets, simulated; the worst is + 11.4 | **missed** | `bd6b1fc` | |
| The worst of those sets, on processes | 186 | 206 | **missed** | `daf6a29` | `--fault 0:kill:1 --fault 0:kill:3 --fault 0:kill:4 --measure-from 16` |
| **Seven 4-core VMs**, with packets of 1,500 bytes | | [every run](separate-machines.md#with-the-two-hop-election-and-against-a-bare-probe) | | | |
| The peak, against a bare probe | + 5 | 136 against 124 | **missed** | `daf6a29` | |
| 0.1% and 1% loss, against none | + 15 | + 8, + 13 | met | `daf6a29` | |
| Leader cut off, and its power lost: stall | 350 | 235, 250, **429** | **missed** in one | `daf6a29` | |
| The lead is back at the best site | 15 s | 2 to 4 s after that replica | met | `daf6a29` | |
| Elections in 30 minutes at 1% loss and 10 ms of jitter | none | none, in 108 million transfers | met | `daf6a29` | |
| **Seven 8-core VMs**, with large packets | | | | | |
| 1,000,000/s, p99 | 190 | 281 as the machines' first run, then 178 and 174 | **missed** in the first | `daf6a29` | `--rate 1000000` |
| 1,500,000/s, p99 | 250 | 8,399, while the leader's host withheld 1.5 cores | **missed** | `daf6a29` | |
| **Recovery and attacks** | | | | | |
| Copying history at peak | 40 MB/s, p99 135 | 36 to 39 MB/s, 124 to 126 | **rate missed** | [below](#rebuilding-a-replica) | `kestrel-lab rebuild --link-mbit 1000` |
| Ten attacks on the hard bounds | p99 150, 1.5 GiB | 122 to 139 in nine, and 154. Four at once: 152, 1,031 MiB | **missed** in two | `5049a28` | `--attack` |

## What the audit's fixes cost

`34ee6a8` is the commit that was audited. `041183e` has every fix but two of a few lines each, [F11](../bugs/retention/F11-gap-on-offer.md) and [H14](../bugs/consensus/H14-probe-below-what-matched.md), which concern a retention and reordered messages.
They were timed alternately on one 32-core VM, three times each. Times are in ms, and no answer was wrong or missing. A star marks a run in which the host withheld over 5% of the CPU time.

| | `34ee6a8` | `041183e` | Flags |
|---|---|---|---|
| The peak, p99 | 174, 137\*, 122 | 152\*, 125, 127 | `--seconds 12` |
| Cores of a follower at peak | 1.44, 1.32\*, 1.30 | 1.24\*, 1.52, 1.55 | |
| Cores of the leader at peak | 1.64, 1.48\*, 1.47 | 1.42\*, 1.68, 1.74 | |
| A step to 1,000,000/s, p99 | 252, 217\*, 179 | **14,524\*, 9,851, 9,813** | `--rate 15000 --surge 3:8:985000 --seconds 12` |
| A file of 200,000: all settled | 351\*, 313, 270 | **637\*, 388, 431** | `--seconds 7 --burst 3:200000` |
| The others meanwhile, p99 | 174\*, 143, 147 | 183\*, 154, 151 | |
| 1% loss, p99 | 131\*, 129\*, 125 | 147\*, 126, 126 | `--seconds 12 --loss 1 --measure-from 2` |
| Leader paused: the stall | 343, 335\*, 303 | 334\*, 342, 291 | `--seconds 7 --fault 4:pause-leader` |
| Leader killed: the stall | 261\*, 242, 254 | 249, 245, 250 | `--seconds 7 --fault 4:kill-leader` |

**The step to a million a second is lost.** Eight seconds of it now leave a backlog that takes about ten more to clear, which suggests that the cluster carries a little under half a million a second.
A large file takes about 100 ms longer. At the peak of 60,000 a second, a replica uses about a fifth of a core more, and the p99 is 3 to 5 ms above the best of `34ee6a8`. The stalls and the wait under loss have not changed.

The likely cause is the tree for balance proofs, which is hashed on one thread. [F10](../bugs/security/F10-holds-from-under-no-hash.md) also hashes each block once more. The cost has not been divided between them,
and both fixes stay.

`be4a8ac` had the first fixes to the protocol and to storage, but neither of those. It was timed in the same way, on another day.

| | `34ee6a8` | `be4a8ac` | Flags |
|---|---|---|---|
| The peak, p99 | 138\*, 122, 122 | 123, 128\*, 124 | `--seconds 12` |
| Cores of a follower at peak | 1.34\*, 1.29, 1.31 | 1.30, 1.35\*, 1.35 | |
| Cores of the leader at peak | 1.52\*, 1.44, 1.46 | 1.47, 1.52\*, 1.52 | |
| A step to 1,000,000/s, p99 | 459, 180, 201\* | 181, 191\*, 180 | `--rate 15000 --surge 3:8:985000 --seconds 12` |
| A file of 200,000: all settled | 270, 270, 267 | 280, 286, 279 | `--seconds 7 --burst 3:200000` |
| The others meanwhile, p99 | 142, 147, 160 | 144, 150, 142 | |
| 1% loss, p99 | 123, 124, 124 | 123, 132\*, 124 | `--seconds 12 --loss 1 --measure-from 2` |
| Leader paused: the stall | 306, 322\*, 328 | 333, 336, 343 | `--seconds 7 --fault 4:pause-leader` |

A large file takes about 10 ms longer, and the stall after a pause about 15. Neither has been traced to one fix. The other differences are within the noise.
Each [bug's page](../bugs/README.md) says what its fix costs in availability and formats.

## Earlier figures

**The rest of this page describes `5578263`, before the core and the election were rebuilt**, unless it names another commit. Where the table above has a figure, that one counts.

Every figure comes from [`kestrel-lab`](../../docs/measuring.md): seven real processes with TLS, fsync, snapshots and history, 3 million
accounts, 900 members, new seeds, and every answer checked. In each run below every transfer was answered, and none wrongly.

Two kinds of virtual machine with 32 vCPUs were used, each holding all seven replicas, the load and the delay proxy: **A** (AMD EPYC) and
**B** (Intel Xeon). Both share their hosts. Unless stated the commit is `5578263`, after which only documents and the outside check changed.

![Wait against load for the three pipelines](past-runs/load.svg)

At peak, speculation waits 120 ms where executing after the commit waits 175 and one block at a time 302. Each point is one run of
15 s on B that starts at its full rate on a cold cluster. From 500,000/s up, **that first second sets the p99**; the medians show the rest.
**The two slower pipelines are drawn from the earlier commit `f241bee`.** On `5578263` they wait the same up to peak, but at 250,000/s their p99 is 5.5 and
11 s, where it was 206 and 469 ms: most likely the new throttle takes their built-in delay for a queue. Drawing that would flatter speculation.
`docs/figures/measure` takes the data again, and `docs/figures/plot` redraws the plots.

## Before and after

`05ba69b`, which came before [the lanes](../decisions/lanes.md) and [the work on the tail](tail.md), and `5578263`, alternately, on A.
Where two figures stand, time ran out for the third run. [The baseline](baseline.md), measured on another day, had a p99 of 124 to 134 ms,
used 1.9 and 1.7 cores, and carried 580,000 a second at most.

| `kestrel-lab bench` | Before | Now |
|---|---|---|
| Worst site's p99, ms | 123.2, 123.0, 126.2 | 123.7, 122.1, 121.5 |
| Its p99.9 | 129.9, 146.9, 139.1 | **126.1, 123.8, 123.2** |
| Its median | 120.0, 120.2, 120.7 | 119.7, 119.5, 119.4 |
| Cores, leader | 1.43, 1.44, 1.47 | 1.38, 1.36, 1.37 |
| Cores, busiest follower | 1.29, 1.31, 1.33 | 1.26, 1.25, 1.24 |
| MiB at most | 450, 471, 454 | 467, 483, 487 |
| `--rate 1000000 --seconds 20`: p99 | 2,435, 180, 222 | 2,964, 360, 178 |
| `--seconds 8 --burst 4:200000`: the others' p99 | 132, 133, 130 | 142, 131 |
| `--rate 10000 --slowdown-ns 20000 --flood 2:4:190000 --seconds 20`: the others' p99 | 376, 386, 374 | **172, 171** |
| `--rate 10000 --cores 4 --flood 2:2:1200000 --seconds 14`: the others' p99 | 356, 252, 326 | **197, 191** |
| The same: answers a second | 211,000, 278,000, 258,000 | 171,000, 185,000 |

The clear gains are the p99.9 and the others' wait beside a flood. The p99 at peak still overlaps the old range. **Besides those two pipelines, three things got worse:** a flood on
few cores gets about 30% less through, which is what the others' shorter wait costs; the first second at a million a second is slower; and memory
at peak is up by about 20 MiB.

## The targets

Flags are those of `kestrel-lab bench`. One run each, unless several figures are given.

| | Target | Measured | | Flags |
|---|---|---|---|---|
| Ten minutes at peak | p99 125, p99.9 140 ms | 122.3, 125.2 (A) | met | `--seconds 600` |
| 30 s at peak | the same | 119.8, 120.8 (B); A above | met | |
| Ten a second | the same | 118.2, 118.2 (B) | met | `--rate 10 --seconds 20` |
| Half on one account | the same | 119.5, 120.3 (B) | met | `--hot-share 0.5 --seconds 20` |
| Leader killed, 6 runs | stall: median 550, worst 800 ms | 427, 433 (A) | met | `--seconds 6 --fault 2:kill-leader` |
| Leader paused, 5 runs | the same | 431, 435 (A) | met | `2:pause-leader` |
| Leader cut off, 5 runs | the same | 407, 413 (A) | met | `2:isolate-leader` |
| Normal after those 16 | 2 s | 0.4 s at most | met | |
| A slow leader | replaced in 3 s | 1.6 s; waits were steady after 5 s (B) | met | `--seconds 10 --fault 3:slow-leader` |
| Handover, rolling restart | stall 300 ms | 210 (B) | met | `--seconds 40 --fault 3:rolling-restart` |
| Jitter | no flapping | one leader in 20 s (B) | met | `--seconds 20 --jitter-ms 10` |
| Three down, the two hardest sets | p99 250 ms | 239 and 228, once the stall of 783 and 696 ms is over (B) | met | `--seconds 12 --fault 0:kill:1 --fault 0:kill:2 --fault 0:kill:3`; 2, 3, 4 |
| A burst of 200,000 | settled in 1 s | 711, 637 ms (A) | met | `--seconds 8 --burst 4:200000` |
| The others meanwhile | p99 150 ms | 142, 131 (A); 159 to 237 on B while it was shared, on earlier commits | met on a quiet machine | |
| Highest rate | 1,000,000/s with p99 250 ms | within 250 ms in one run of three; the worst carried 956,000/s (A). 516 ms over 15 s (B) | **not reliably** | `--rate 1000000 --seconds 20` |
| CPU at peak | leader 1.5 cores, others 1 | 1.38, 1.25 (A); 1.23, 1.09 (B) | **followers missed** | |
| Memory at peak | 1 GiB, flat | 497 MiB after a minute, and no more in ten | met | `--seconds 600` |
| History | 100 bytes a transfer | 52 | met | `--seconds 600` |
| The oldest request's status, its receipt and a statement page among 500 million transfers, from a cold cache | p99 50 ms, and at most twice that at 50 million | 18 ms, against 16 and 20 ([more](../decisions/long-history.md)) | met | `kestrel-lab history --transfers 500000000` |
| Idle | near zero | 0.05 cores (B) | | `--rate 0` |
| A restart serves again | 3 s | 1.5 s (B) | met | `--seconds 16 --fault 12:restart:4` |
| 900 feeds and 20,000 reads/s | p99 moves 5% | 121.1 against 119.8, or 1.1% (B) | met | `--feeds 900 --reads-per-second 20000 --seconds 20` |
| 50,000 blocks behind | caught up in 10 s | 3.6 s twice, replaying 7,200 (B) | met | `kestrel-lab catchup` |
| The p99 meanwhile | within 20% | 160 against 160 ms, twice. The lead's return to its place comes about 5 s later and is not counted | met | |
| Under each of the ten [attacks of the second review](#under-attack) | p99 150 ms, 1.5 GiB, all answered, newcomers in, a replica rejoins | 122 to 139 ms in nine, 154 under `pinned-headers`; 797 MiB at most; the rest in all ten (A, `5049a28`) | **p99 missed in one** | `--seconds 14 --attack 1:10:KIND` |
| Four of them at once, for ten minutes | the same | 152 ms, 1,031 MiB; all answered, 4,200 of 4,200 newcomers in, rejoined in 1.5 s (A, `5049a28`) | **p99 missed**, the rest met | `--seconds 604 --retention-mib 32 --attack 1:600:pinned-headers+pinned-by-member+revoked-key+long-chains` |
| One bank's JSON at one gateway | the peak, 60,000/s | 208,000/s sent, which is its default limit with the burst, and 283,000/s of feed read (a busy machine, just before `5049a28`) | met | `--replicas 1 --rate 1000 --seconds 14 --attack 1:10:json-batches`; `json-feed` |
| Undoing 100 blocks | 10 ms | 4.5 ms (B) | met | `kestrel-lab exec` |
| Eight threads against one, blocks of 5,000 | 3 times | 2.0 to 3.4 by workload, and never over 2% slower than one thread (B); [an earlier, whole table](../decisions/executors.md) | **missed** | `kestrel-lab exec` |

![The loss of a leader at peak](past-runs/leader-loss.svg)

## Rebuilding a replica

The target is to copy history at 40 MB/s or more, on links of 1 Gbit/s and at peak load, with a worst-site p99 of 135 ms. **The rate is missed by up to a
tenth.** It was about 9 MB/s. These are three runs of each version on A, with the disks of replicas 6, 1 and 6 emptied, and no answer wrong or missing.

| `kestrel-lab rebuild --link-mbit 1000` | Copied | MB/s | p99 while it serves and copies, ms | p99 while it is away, ms |
|---|---|---|---|---|
| Now, built without link-time optimisation: `--surge 1:39:300000 --wipe-at 48 --seconds 20` | 379 MB | **36.1**, 38.7, 39.3 | **126.1**, 125.6, 123.8 | 158, 164, 160 |
| Before blocks were checked on a second thread: `--wipe-at 170` | 346 MB | 36.4, 37.9, 38.4 | 126.8, **197.1**, 121.9 | 151, 150, 148 |

The surge only grows the history, and is over before the disk is emptied. Each copy lasts ten seconds, and the rate includes the first three, in which the window opens and the
replica is still catching up. The rate after those was not measured on a quiet machine; on one with a load average of 80 it was 34, 37 and 59 MB/s. Each p99 rests on three or four
seconds, and the 197 ms is not explained. The delay proxy caps what a site sends and not what it receives, and hides real TCP. The rebuilt replica took up to 1.2 GiB.
At 36 MB/s, a year at an average of 15,000 transfers a second takes about five days. [The journal](../decisions/copying-history.md) has more.

## A minute of overload

One run each on B, with `--rate 10000` going on until the backlog has cleared. Goodput is the mean from 5 s into the overload until its end, and
"its best" the best 5 s of the same run. The targets are 1.5 GiB, 80% of the best goodput, normal waits within 5 s of the backlog's end, and a p99 of 250 ms and no
refusals for those who do not flood.

| | One member floods slowed execution | One floods four cores | All 900 overload two cores |
|---|---|---|---|
| Flags | `--slowdown-ns 20000 --flood 2:60:190000 --seconds 315` | `--cores 4 --flood 2:60:800000 --seconds 290` | `--cores 2 --surge 2:60:400000 --seconds 290` |
| Offered, over what was carried | 4.1 times | 3.2 times | 4.4 times |
| MiB at most | 504 | 592 | 764 |
| Goodput | 48,000/s | 252,000/s | 93,000/s |
| Of its best | 98% | **78%** | **62%** |
| The others' p99 | 170 ms | 184 ms | there are none |
| Refusals: the flooder's, the others' | 2,526, 0 | 0, 0 (its client's own window held it) | 14,791 in all |
| Normal after the backlog | within 5 s | within 5 s | within 5 s, but two cores are full even at 10,000/s, and the p99 of a tenth of a second then reaches 200 to 700 ms |

The four cores were then offered 4.4 times what they carried (`--flood 2:60:1100000`): 563 MiB, 253,000/s or **75%** of the best, and 193 ms for the others, with
no refusals. That backlog outlasted the others' load, so the run says nothing of the waits afterwards.

**The goodput target is missed on few cores.** With four, the flooder's rate follows its round trip, which wanders with the machine. With two, the first 5 s carry only 27,000 a
second, and the best comes later, when only a few large banks are left and the messages of the other hundreds no longer take a quarter of the CPU.

With three replicas slow or dead for a minute at peak, the other four stayed at 477 to 518 MiB and the p99 at 174 ms, with a floor of 161. A slow one took up
to 1,361 MiB. Those runs were [a few commits earlier](../decisions/backpressure.md#three-slow-or-dead-replicas).

## Under attack

With all seven gateways attacked at peak load, the worst site's honest p99 should stay under 150 ms, and no replica should pass 1.5 GiB.
[The journal](attacks.md) has a row for each of 28 attacks, before and after the defences; `docs/figures/attacks` measures them.
In one run each, none passed 0.9 GiB, and 24 kept the p99 under 150 ms. The misses are the last two below, and two strangers' attacks at 156 and 168 ms on a noisy host.

| Attacker | Honest p99, before | After | Largest replica, before | After |
|---|--:|--:|--:|--:|
| None | | 123 ms | | |
| A stranger, with a made-up key on 2,000 connections | 12,662 ms | 148 ms | 2.4 GiB | 0.7 GiB |
| A stranger, with 10,000 handshakes a second | 209 ms, and newcomers stay out | 139 ms | 0.6 GiB | 0.6 GiB |
| A member that reads no response | 204 ms | 124 ms | over 2.5 GiB | 0.6 GiB |
| A member that sends invalid JSON | 7,371 ms | 124 ms | 0.6 GiB | 0.6 GiB |
| A member that spends its default burst on new client numbers | 174 ms | **154 ms, a miss** | 1.2 GiB | 0.7 GiB |
| A member that spends it on refused links | 180 ms | **195 ms, a miss** | 0.7 GiB | 0.7 GiB |

A second review found [ten more](../decisions/hard-bounds.md). On `5049a28`, nine keep the p99 under 150 ms. A stranger that fills the header tables of 2,000
connections gives **154 ms, a miss,** and four attacks at once for ten minutes give **152 ms, a miss,** with 1.0 GiB. All meet the other criteria.

## On separate machines

Seven VMs with real TCP between them and load from seven others, on shared and sometimes very noisy hosts.
[The journal](separate-machines.md) has every run, its commit and its commands. On `5578263`, with 4 cores each and packets of 1,500 bytes:

| | |
|---|---|
| 60,000/s | worst site's p99 161 and 169 ms, median 130 and 136: **missed** |
| The leader loses power | a stall of 0.6 s |
| Three do, half a second apart | 1.6 s |
| Three are cut off | 0.7 s |
| All seven lose power, and start after 4 s | 8.6 s |
| Acknowledged and lost, in those and with a machine replaced by an empty one | nothing |

These are of earlier commits, and **were not measured again**:

| | |
|---|---|
| 60,000/s, 8 cores each, large packets | worst site's p99 129 ms; 1.05 cores on the leader |
| One hour at peak, 4 cores each | 216 million transfers, none wrong; p99 146 ms; 559 MiB, flat |
| The highest rate | 1,000,000/s with a p99 of 189 ms in one run. Others, at lower rates too, waited for seconds when one VM's host stole its CPU |
| Links of 1 Gbit/s | The leader sends 104 bytes a transfer, which binds at 1.2 million a second. We therefore did not build ordering by hashes. Transfers with references would bind sooner |
| One packet in 1,000 lost | p99 303 ms, [if the machines allow BBR](../decisions/tcp.md); tens of seconds if not. That was before [copies were sent as datagrams](../decisions/packet-loss.md), which have been measured only on one machine |
| 100 million accounts, 10,000 members | About 122 bytes an account when this was measured, and 184 since [the fix for balance proofs](../bugs/security/S6-admitted-exposures.md#cost). A [snapshot](../decisions/incremental-snapshots.md) writes 97 MB of the ledger's 2 GB. In one run the p99 was at most 1% above that of 3 million at six sites, and 197 ms against 123 at a seventh, whose host was overloaded. A restart serves again in 5.4 to 9.3 s, and in up to 12 s soon after a first start: **not within 5 s** |

## Known limits

- **A step from nothing to several hundred thousand a second costs a bad first second or two.** The leader's throttle, the members' batching and the
  beat each need a few round trips to adapt.
- **A long delay that is no queue limits heavy members** to about 256 KiB a round trip. Slow disks everywhere would do that, and the `ordered` and `serial`
  pipelines, which exist only for comparison, no longer carry 250,000 a second.
- **With a fast leader and a slow majority**, the others wait up to 300 ms in a flood's first second and a half, in virtual time.
- **A flood of TLS handshakes** delays new connections, by seconds if it is large, though not those that are open: see [budgets](../decisions/budgets.md).
- Two runs of a slightly earlier commit had a few stalls of up to 100 ms, 5 s apart, [that we have not explained](tail.md). The ten minutes above had none.
- Memory that an overload took is given back only after ten minutes.

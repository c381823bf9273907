# On separate machines

**Summary:** The same load and faults over real TCP, which showed ten bugs that the proxy and the simulator had hidden.

Everything else is measured on one machine, through a delay proxy. That proxy has no congestion window, and the
simulator's links have no bandwidth. These machines showed [ten bugs](../bugs/early.md#found-on-separate-machines) that had
stayed hidden. None lost an answer, but one kept a bare majority from ever electing a leader.

## The machines

Seven VMs for the replicas and seven 4-core VMs for the load, one of each at every site, with round trips of twice
`wan7.csv`. AMD EPYC, 4 GiB a core, an 8 GiB data disk with an fsync under a millisecond. Three things colour every figure:

- **Traffic goes through tunnels that use the VMs' own cores**: about 1.2 cores at peak, beside the replica's.
- **The hosts are shared.** An 8-core VM lost from none to 3.6 cores to *steal*, changing by the minute, and the slowest
  took twice the CPU of the fastest for the same blocks.
- **Packets are up to 60,000 bytes** unless stated, so TCP's window opens sooner than on an ordinary network.

```sh
kestrel-lab bench --write-genesis accounts.csv
kestrel init --dir clearing --genesis accounts.csv --hosts k0,k1,k2,k3,k4,k5,k6
kestrel start --config clearing/replica-N/replica.toml --set storage.retention_mib=4000     # on machine N
kestrel-lab bench --cluster clearing --site N --seed 1 --start-at T --seconds 30 --timeline waits.csv    # at site N
```

Each load machine replays the whole final log, holds its own answers against it, and compares every balance and the
header of its site's replica. Unless stated, every transfer of every run was answered, none wrongly, and the seven digests
agreed. Leave `T` half a minute ahead, or two minutes for an hour's run or 100 million accounts. Cores and memory are
the replica's own, from `/proc` once a second.

## The wait at peak

60,000/s and 3 million accounts, on 8-core VMs. The floor is 115 ms.

| Commit | | Worst site's p99, ms | Its median | Cores, leader | Others | MiB |
|---|---|---|---|---|---|---|
| `18a0ca4` | 30 s, BBR (the machines' default) | 180 | 115 | 1.35 | 1.0 to 1.3 | 496 |
| `18a0ca4` | 20 s, CUBIC by sysctl | 141 | 126 | 1.32 | 1.1 to 1.3 | 497 |
| `afe7ee5` | 30 s, CUBIC by the replica; site 2 led | 152 | 133 | 1.26 | 1.0 to 1.4 | 727 |
| `31bb8d0` | 100 s, with six restarts of replica 5 | 134 | 96 | | | |
| **`f241bee`** | 60 s | **129** (p99.9 at most 230) | 120 | 1.05 | 0.8 to 1.1 | 475 |

**The target of 125 ms is missed here.** No core is near full. The median is already 5 to 10 ms over the floor, and
the tail comes and goes with steal: a transfer wakes a dozen threads and tunnels in turn, each of which the host may
delay. The same noise widens the margin that a leader needs to move, so it sometimes stayed at site 2 for minutes.

## An hour at peak

Seven **4-core** VMs, `afe7ee5`, with retention at 4,000 MiB and the log checked as it grew (`--seconds 3600
--retention-mib 4000`; a load machine needs 8 GB for that). All **216 million** transfers were answered, none wrongly. The
worst site's p99 was **146 ms**, no site's p99.9 was over 174, and the longest wait was 291. Site 3 led throughout.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Cores, leader | 0.94 | 0.97 | 0.99 | 1.02 | 1.01 | 1.05 |
| Cores, busiest follower | 1.09 | 1.16 | 1.15 | 1.14 | 1.08 | 1.05 |
| Memory, MiB, most | 529 | 558 | 559 | 559 | 559 | 559 |
| Disk, MiB, most | 2,215 | 4,134 | 4,221 | 4,217 | 4,224 | 4,223 |

With the tunnels, the VMs were 1.9 to 2.6 cores busy. The disk grew by 56 bytes a transfer until retention held it.

## Faults under load

One run of 150 s at peak goes through them all. A power loss drops what was not synced, and the machine comes back without its
witness. Each cell is the longest time that a site heard nothing, to 0.1 s, and then the longest wait.

| | `afe7ee5` | `ddb5226`: signals apart, light members bounded | `00b5743`: small probes | `076cb36`, two runs |
|---|---|---|---|---|
| The leader loses power | 0.4, 0.6 s | 0.9, 1.4 s | 0.5 (one site 0.9), 1.2 s | 0.8, 1.1 s; 0.8, 1.1 s |
| Replicas 1, 2 and 3 lose power | 2.9, 3.4 s | 3.8, 4.9 s | 0.7, 1.3 s | 2.8, 4.7 s; 1.6, 2.4 s |
| All seven do, and start after about 4 s | 7.3, 12.6 s | 6.6, 12.7 s | 6.2, 8.5 s | 6.2, 6.9 s; 6.6, 8.5 s |
| 1, 2 and 3 are cut off for 15 s | **16.0, 25.0 s** | 1.3, 2.6 s | 1.4, 1.6 s | 2.3, 7.2 s; 2.4, 9.5 s |
| Acknowledged and lost | 0 | 0 | 0 | 0 |

The second column is a fix that made two rows worse: heartbeats no longer waited behind the probes that they set off, so
they set off more. (One load machine missed that run's start, leaving 52,000/s.) Losing 1, 2 and 3 is the hardest case: the
two best successors go too, and the four that remain are up to 160 ms apart. Site 4 or 5 wins, and hands over to site 0
one to three seconds later.

With a bare majority, `076cb36` took 12 and 15 s to clear the partition's backlog, against 2 s at `00b5743` and `31bb8d0`. We looked for the
commit in vain: it was [TCP's receive window](../decisions/tcp.md). (`076cb36` was built without link-time optimisation, as were all but `f241bee`.)

- **The leader's machine destroyed, and replaced by an empty one** (`afe7ee5`): the longest stall was 488 ms and the
  longest wait 628 ms. The new replica had a snapshot and was voting about 5 s after its start.
- **With packets of 1,500 bytes** (`31bb8d0`): the leader's loss cost 0.6 s (longest wait 0.9), the partition 1.15 s
  (1.7). That run reported 249 wrong, the same on every machine; those it listed were accounts that the independent check
  had opened on that cluster, which the benchmark does not expect. It counts as a timing only.
- **A restart at peak** (`31bb8d0`) served again after 1.3, 1.9, 1.9 and 2.0 s; with no witness and a cold cache, 3.1 and 3.2 s.
- **The leader stopped twice and killed three times** (`cb073d5`): the longest waits were 886, 883, 889, 517 and 515 ms, and
  the longest stall 767 ms. Waits were back under 300 ms within a second each time.

**The [independent check](../decisions/independent-check.md)**, at 8,000/s for about two minutes, through the same four faults (`check/run --cluster`):

| Commit | Calls | Acknowledgements | Its verdict |
|---|---|---|---|
| `00b5743` | 208,786 | 1,297,993 | "Every promise held." |
| `f241bee` | 188,763 | 1,142,636 | "Every promise held." |
| `076cb36` | 221,093 | 1,382,484 | "Every promise held." |

In the first, all seven were also killed and restarted once while it collected its evidence.

## Again, with ordinary packets

After the work on [TCP](../decisions/tcp.md), [elections](../decisions/elections.md#taking-office) and [clients](../decisions/client-failover.md): seven 4-core VMs and seven for the load,
packets of 1,500 bytes, 60,000/s, no link-time optimisation. The commands are those above. Every transfer was answered, none wrongly.

| `5e39076`, one run each | Longest stall | Longest wait |
|---|---|---|
| The leader killed or stopped, six times in turn | **598 ms**; 632 in an earlier six | 580 to 690 ms; 620 to 770 in the earlier six |
| The leader loses power, and 5 s later its successor does | 0.5 and 0.6 s | 0.7 and 0.9 s |
| 1, 2 and 3 are cut off for 15 s | 0.6 s | 1.1 s, and under 0.4 after 1.9 s |
| 3, 2 and 1 lose power half a second apart, each just as it leads | **2.1 s** | 2.8 s |
| All seven lose power, and start after 4 s | 7.8 s | 8.8 s; the backlog is gone 1.3 s after the stall |
| 10,000 members; replica 4 is killed, then replica 1 | 0.2 s | 0.66 s |

Stalls in tenths of a second count the whole tenths with no answer, so they may be up to 0.2 s short. The benchmark gives only a run's
longest exactly, so we cannot say whether the median loss of a leader is within its 550 ms here; it is near. Three that fail at one moment cost one
election (0.9 s, an earlier build), and three that fail in turn cost three.

With no fault, for 60 s, the worst site's median was 128 ms and its p99 **157**, the others' at most 133. By the sites' medians, site 2 led.
At this size of packet the leader's tunnel alone takes most of a core.

The independent check, a few commits earlier, went through the same power losses and partition, and the loss of machine 3 for good. An empty one
joined just after the load, and served 2.5 s after it had its links. 234,827 calls, 1,407,555 acknowledgements: "Every promise held."

**Wiping a cluster to use its keys again takes care.** Our script wiped and started each machine by itself. Once, some new replicas heard
certificates from an old one that was not yet dead, and would not vote below them until they were restarted. Several other runs
were wiped while their load still ran, and so reported wrong answers. None of those is counted. Stop all seven before you start any.

## The last commit

The release binaries of `5578263`, on seven 4-core VMs and seven for the load, with packets of 1,500 bytes. Each run began on empty disks.

**The [independent check](../decisions/independent-check.md)**, for 230 s at 8,000/s, with floods of 73,728 transfers besides. The leader lost power, and then
its successor; then 3, 2 and 1; those three were cut off for 15 s; all seven lost power; and the leader's machine was destroyed. An empty one took
its place under load, and was trusted 2.2 s after it started. 343,275 calls, 2,831,600 acknowledgements: "Every promise held."
(A run on `b57d76c` was stopped while it collected its evidence, to make room for this one, and has no verdict.)

**The benchmark**, at 60,000/s. Every transfer was answered, none wrongly, and the digests agreed.

| 60 s with no fault | Worst site's median, ms | Its p99 | The other sites' p99 | |
|---|---|---|---|---|
| First run | 130 | **161** | 97 to 143 | site 3 led |
| Second, to look at steal | 136 | **169** | 78 to 136 | the worst site's replica lost 1.6 cores to its host, and its load 0.8 |

**The target of 125 ms is missed here**, by more than on 8-core VMs with large packets. Steal is a likely part of that; we did not separate it from the tunnels.

| One run of 110 s | Longest stall | Longest wait |
|---|---|---|
| The leader loses power, and 5 s later its successor does | 0.6 and 0.6 s | 0.8 and 0.9 s |
| 3, 2 and 1 lose power half a second apart | 1.6 s | 2.2 s |
| 1, 2 and 3 are cut off for 15 s | 0.7 s | 1.1 s, and under 0.4 after 1.8 s |
| All seven lose power, and start after about 4 s | 8.6 s | 9.3 s, and under 0.4 after 9.9 s |

## The highest rate

The highest rate with every site's p99 within 250 ms for 30 s was **1,000,000/s**, and that takes a quiet half minute on all
seven hosts. One run each, in the order in which they ran; the load starts at its full rate on idle connections. `f241bee`:

| Offered | Links | Worst site's p99, ms | Carried | Leader sends, Mbit/s | Cores, most | MiB, most | What set the p99 |
|---|---|---|---|---|---|---|---|
| 600,000 | | 1,310 | all | 516 | 1.5 | 650 | the first 4 s, on links that had never carried so much |
| 800,000 | | **208** | all | 671 | 1.6 | 706 | |
| 1,000,000 | | **189** | all | 833 | 1.7 | 722 | |
| 1,000,000 | 1 Gbit/s | 2,386 | all | | 1.6 | 735 | the lead moved at 26 s, off a VM with 1.8 cores stolen |
| 1,400,000 | | 3,791 (others 323) | all | 1,171 | 1.8 | 806 | one site, whose VM had 1.6 cores stolen |

Earlier, `31bb8d0` on another seven 8-core VMs, whose hosts were busier (20 s for the first four):

| Offered | Links | Worst site's p99, ms | Carried | Leader sends, Mbit/s | Cores, most | MiB, most | What set the p99 |
|---|---|---|---|---|---|---|---|
| 600,000 | | 10,299 | 505,000 | 469 | 1.7 | 1,697 | a VM with 3.6 cores stolen; the brake went on |
| 500,000 | | **201** | all | 434 | 1.9 | 830 | |
| 600,000 | | **185** | all | 512 | 2.0 | 796 | |
| 800,000 | | 429 (others 210) | all | 669 | 1.9 | 824 | one gateway's throttle |
| 1,000,000 | | 4,222 (others 626) | all | | 2.2 | 869 | the first 6 s, on cold links |
| 1,400,000 | | 12,527 | 1,370,000 | 1,144 | 2.2 | 1,030 | execution on the slowest VM |
| 800,000 | 1 Gbit/s | 11,311 | 773,000 | 652 | 1.9 | 988 | two VMs with over 2 cores stolen; the brake |
| 1,000,000 | 1 Gbit/s | 13,142 | 991,000 | | 2.0 | 1,611 | the same |
| 1,400,000 | 1 Gbit/s | over 8,000 | **1,220,000** | 949 | 2.7 | 1,164 | the leader's link |
| 300,000 | 1 Gbit/s | 789 | all | 284 | 1.7 | 648 | just after a restart; 2 to 3 cores stolen on four VMs |
| 450,000 | 1 Gbit/s | **202** | all | 398 | 2.0 | 662 | |
| 600,000 | 1 Gbit/s | 13,979 | all, late | | 1.9 | 784 | site 6's throttle, at 5,000 to 9,000 in flight |
| 1,000,000 | | 14,499 | 972,000 | | 1.9 | 912 | 3.7 cores stolen from one VM; the lead moved six times |

At a million a second `perf` shows the machines 60 to 70% idle, and no function above 2%. The busiest thread is the one
that applies transfers, at 0.5 to 0.7 of a core. What binds is the **slowest VM's bad seconds**, and two of our own rules
pass them on. The throttle takes the host's delays for a queue, and holds back a gateway whose machine is half idle. The
brake slows everybody for one replica that has fallen behind, and with an open loop that means waits of seconds. One
execution thread instead of four did not help (p99 3,079 ms at 800,000/s).

**The leader sends 104 bytes a transfer**: six copies of 17. At peak, votes and headers bring it to 175, or 83 Mbit/s. So
1 Gbit/s binds at 1.2 million a second, as the capped run confirms. That is above the target, and we did not build the
alternative in which gateways spread the batches. The benchmark's transfers carry no reference; each 8 bytes more in a
transfer would add 48, and the first 8 would bring the limit to 820,000.

## 100 million accounts

10,000 members and 60,000 client ids at 60,000/s, on 8-core VMs. `init` took 61 s and wrote a genesis of 1.9 GB.

| Commit | | Worst site's p99, ms | Cores, leader | Others | MiB, most |
|---|---|---|---|---|---|
| `afe7ee5` | 120 s, between snapshots | 138 | 1.6 | 1.3 to 1.4 | 10,697 |
| `afe7ee5` | 300 s, three snapshots | 191 (other sites 160) | 1.7 | 1.2 to 1.7 | 10,992 |
| `cb073d5` | 270 s, two snapshots | 171 (site 5, whose replica was killed, 595) | 1.5 | 0.9 to 1.4 | 10,892 |

Between snapshots the wait is that of 3 million. Over a run with them it was **not within 10%**; these ran on the busier
hosts, so we cannot say how much of that is the snapshots'. Memory is **107 bytes an
account** at rest and 115 at most. Two snapshots take 3.8 GB of disk.

| A restart serves again after | |
|---|---|
| `afe7ee5`, idle, 54,000 blocks to replay | 50 s: 27 to load, with 42% of all samples clearing fresh pages, and 22 to replay |
| `ddb5226`, idle, 19,000 blocks, three machines | 13.0, 16.6, 18.6 s |
| `134d558`, which shares the replay among threads; the same | 7.5, 8.7, 10.1 s |
| `00b5743`, at 53,000/s | 12.0 s; with no witness and a cold cache, 10.7 s |
| `cb073d5`, at 60,000/s, 54,000 blocks, which is about the most there can be | **13.7 s** |
| `f241bee`, idle, 7,600 blocks, all seven at once | 5.8 to 5.9 s for the first four; the others were not timed |

When a replica died here, its 1,430 members took 3 to 4 s to settle down elsewhere, and waited up to 2 s meanwhile. When it
was replica 4, so did the members of site 6. That was [a crowd of handshakes](../decisions/client-failover.md), since thinned.

## The last checks

Run on these VMs, each on one machine.

| | `f241bee` | `076cb36` |
|---|---|---|
| `check/run --seconds 90`, seeds 1 to 7 | every promise held | every promise held |
| `chaos --seconds 90`, seeds 101 to 104 | no violation | no violation |
| The same with `--faults hunt`, seeds 105 and 106 | **failed**: about 7,000 requests unanswered after 123 s | recovered in 0.9 s; 107 and 108 pass too |
| `sim --from 1000000 --seeds 100100` | **3 failed** | the same 3 |

Seeds 101 to 104 of chaos first failed with replicas that found their ports taken: these VMs draw outgoing ports from
16,384 up, and the lab assumes Linux's usual range. They were run again in a network namespace that has it.

The simulator's three:

- **1039319 and 1076819** look like the oracle's mistake. It wants a replica to keep every block that it voted for and that is
  final. In both, a later leader lawfully replaced the block before it had a certificate, and it became final only under a
  still later term, as in Raft's Figure 8. The oracle was changed afterwards, and these runs were not repeated.
- **1062462** was real, and has since been [fixed](../bugs/early.md): a follower never got back in. With a snapshot gap of 0 and 2 KiB of retained blocks, it always fetches a
  snapshot and never pulls, and the leader has dropped the next block by then. The majority goes on. The defaults are 16,384
  blocks and 24 MiB.

## With the two-hop election, and against a bare probe

Release binaries of `daf6a29`, with a patch for spreading blocks that was switched off, on seven 4-core VMs and seven for the load, with packets of 1,500 bytes, at 60,000/s. Every transfer was answered, none wrongly. The [probe](../../experiments/bare-probe/probe.py) sent 200
datagrams a second over the same three hops and majority, in the same seconds. It writes and signs nothing, and does not count what it loses.

| Loss between sites | Worst site's median | Its p99 | Its p99.9 | The probe's median | The probe's p99 |
|---|--:|--:|--:|--:|--:|
| None, 40 s | 122.9 ms | **136.2** | 144.6 | 117.2 | 124.3 |
| 0.1%, 30 s | 126.5 | 144.6 | 155.0 | 117.6 | 127.5 |
| 1%, 30 s | 128.7 | 149.0 | 160.7 | 118.7 | 131.3 |

**The p99 is 12 ms above the probe's, where the target is 5**, and at the other sites 12 to 20. Half of that is in the median already. Loss costs 8 and 13 ms, against a target of 15.

| The leader | Longest stall at its own site, ms | At any other |
|---|---|---|
| is killed | 272, 251, 241 | 232, 179, 165 |
| is paused | 270, 304, 262 | 205, 222, 195 |
| is cut off from everybody, and loses power | 250, 235, **429** | 183, 157, 253 |
| is paused at 1% loss, and then killed | 346, 388; 358 | 346, **437**; 284 |

The 429 ms is not explained. The lead was back at site 3 between 2 and 4 s after that replica had returned, in all six runs of the first two rows.

**Half an hour** at 1% loss, with up to 10 ms of jitter on all that a replica sends, had no election and no handover. The worst site's p99 was 176 ms and the probe's 159, and the longest wait 862.

**On seven 8-core VMs** with large packets, and load that starts at its full rate, 1,000,000/s had a p99 of 281 ms in the machines' first run, of 15 s, and then 178 and 174 in runs of 20 s. At 1,500,000/s the medians
stayed under 190 ms, but the p99 was 5 to 8 s. The leader's host withheld 1.5 cores in that run, and it was not repeated.

**Strangers and the kernel's memory.** A [review](../reviews/hard-bounds-review.md) asked whether unread input could put TCP under memory pressure on a machine of 4 GiB. We gave two replicas that machine's `tcp_mem`, and had a stranger
keep 2,500 connections open to each, sending 260 KB on every one. TCP's memory reached 135 MiB, and pressure would have begun at 245. Nothing stopped, but at 1% loss the worst site's p99 rose from 149 to 209 ms. A faster
attacker might get further: ours was one Python process for each replica.

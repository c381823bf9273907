# The national load at full size, on one machine

**Summary:** With 250 million accounts every answer is right, but one disk holds four replicas to 495,000 operations a second, and the p99 is a minute. Before a change to the schedule of snapshots, the run filled that disk. With 10 million accounts and no disk, 200,000 a second hold 150 ms.

The case is `--one-site` with 250 million accounts, 10,000 members and a million signed operations a second for 60 s. Each run had a fresh EPYC with 32 cores, no AVX-512 IFMA, 128 GiB and 84 GB of free disk.
The builds had 16 code generation units. The first two runs were watched by `check/time-table`, and our own time limit ended both during the check. So only the third has a verdict.

| | At `aebb9ef3` | With the new schedule | That, and the fixes to members' moves |
|---|--:|--:|--:|
| The host | quiet | withheld up to 9 cores | quiet |
| Preparing; carrying the load; checking, in s | 232; 150; cut | 259; 191; cut | 200; 121; 141 |
| Snapshots on each replica | 2 | 1 | 1 |
| GB of disk: written under load; most in use | 87; **78** | 76; 66 | 71; 62 |
| Least free memory, GiB | 19 | 16 | 12 |
| Answers and events that never came | **34,733** | not known | none |
| Wrong answers | not known | not known | none of 59,839,478 |
| Operations carried a second | | | 495,000 |
| The worst site's median; p99, against 150 | | | 690 ms; **60.5 s** |
| A payment's p99, against 450 ms | | | **66.1 s** |
| A follower's cores at that rate, against 6.5 at a million | | | 3.2 |

The p99 is the largest members' backlog, since twice as much was offered as was carried. The third run had no change of leader, but members moved 1,115 times, and a feed was up to 110 s late.
In the second run's last 10 s under 100,000 answers came. We take that for a late feed, and could not rule out that some never came.

The third run's log also held 12.5 million entries that changed nothing. By our reading most are presigned offers whose dates grew too old in an injector's backlog, and which were then dated anew.
A real client dates an offer when it first sends it, so the lab is harsher than members here. A small run with a backlog of 100 s and no moves had the same share.

## The second snapshot

A snapshot was put off for at most 90 s. That was meant as 90 million requests, but the disk allowed about 400,000 a second. So a second whole snapshot of over 3 GB began on each replica, slowed the load further, and left too little room.
The replicas logged that their disks were nearly full within a second of the last answer, and we take that for why the rest never came.

[The bound is now 84 million requests](../decisions/written-bytes.md#snapshots). By itself that saves one snapshot on each replica, and 11 GB of this disk at the end. The hosts differed too much to show a gain in rate.
A run still has one snapshot, where a lasting load would have one in 84 s.

The lab also gives the genesis to `kestrel init` through a pipe, which spares the disk a file of 8 GB. We expected the writing and the reading to overlap, and to save 36 s. **They did not:** both ways took 110 s.

## Where the time goes

The first column is 20 s from the eighth second of the first run, and the second is 10 s from the fiftieth of the second. A snapshot was being written in both. The [earlier tables](where-the-time-goes.md) explain the rows. Cells with two figures are the median / p99, in ms.

| | A quiet host | A host that withheld 6.8 cores | The network's limit |
|---|---|---|--:|
| A batch at the farthest gateway | 217 / 941 | 202 / 882 | 115 |
| Of that, until its cut, above the limit | 7 / 765 | 15 / 568 | 0 |
| From the cut until the last replica has the block | 38 / 47 | 42 / 69 | 37 |
| Until it has executed it | 43 / 239 | 83 / 163 | 37 |
| Until it has synced it and voted | **123 / 290** | 100 / **529** | 37 |
| Until it knows that the block is final | 177 / 335 | 154 / 579 | 91 |
| One write and sync of the farthest replica's log | **61 / 175** | 8 / **428** | |
| A replica's cores: computing; in the kernel | 2.51; 0.90 | 2.70; 1.05 | |
| Of those, what stands in for members, on average | 0.72 | 0.78 | |
| Its threads waiting for a core; for the disk | 1.54; 1.46 | 4.10; 0.73 | |
| The thread that applies the rules is busy | 50% | 55% | |
| The lab's cores | 3.1 | 3.3 | |
| Idle cores | 11.4 | 8.2 | |

**The log waits for the disk,** and the leader then holds the largest members back. The largest entry in the farthest replica's profile, at 7%, was the kernel copying the log's writes into fresh pages.

## The roofline

| Resource | A million a second needs | The machine has | It allows |
|---|---|---|---|
| **The disk's writes** | 250 to 271 bytes an operation on each replica, with those repeats, and 33 for snapshots. That is 1.1 to 1.2 GB/s for four. | 400 to 590 MB/s in these runs | **330,000 to 520,000 a second** |
| The disk's room | 59 to 63 GB for 60 s, 3 for the genesis, and 7 that replicas keep free | 84 GB | about 70 s of the load |
| Cores | About 27, from 24 for 890,000 a second with 10 million accounts and the data in memory | 32 | 1.2 million with no slack, but see the next section |
| The thread that applies the rules | 0.75 cores in that run. At full size it took 0.5 for about 400,000 a second, in small blocks and beside a snapshot. | one core | 0.8 to 1.2 million |
| Memory | 24 GiB for the shipped replica, 25 to 26 for each with an injector, and 10 for the checker | 128 GiB | 12 GiB were left |
| The network | 70 bytes an operation, or 560 Mbit/s into each replica | loopback | 1.8 million on 1 Gbit/s |

After the second run a replica held, for each operation, 70 bytes of log, 107 of history, 29 of its indexes and 6 of the index of ids. The other 59 of the 271 were written over or deleted, and we did not trace them.

**No tuning reaches the target on this disk.** The log and the history's blocks alone are 710 MB/s for four replicas. [Storing each block once](../decisions/written-bytes.md#what-stands-in-the-way) would save only the log's 280, and needs new formats.
One replica alone needs about 300 MB/s, which such a disk sustains. So this miss comes from sharing the disk, and says little about seven machines.

The shipped replica's 24 GiB are just the default limit on a machine of 32 GiB, past which it closes connections. It had 20 GiB before the load began.

## Without the disk

These have 10 million accounts and their data in memory, and last 9 or 10 s. Each is one run, with no wrong or missing answer.

| Offered a second | Carried, over the run and its drain | Worst site's p99, ms | A payment's | Presigned operations' | Longest send interval | Follower's cores |
|---|--:|--:|--:|--:|--:|--:|
| 50,000 | 47,000 | 123 | 252 | 156 | 0 | 1.8 |
| **200,000** | 190,000 | **133** | 350 | 160 | 7 | 3.2 |
| 1,000,000 | 722,000 | 214 | 718 | 7,421 | 401 | 5.3 |
| 1,000,000, with priority for the block's threads | 636,000 | 244 | 697 | 9,176 | 429 | 5.0 |

Those had at most 1.4% steal. **So the highest rate that we saw hold 150 ms is 200,000,** and none between that and a million ran on a quiet host. A million was not carried there, though [an earlier run](where-the-time-goes.md#after-the-changes-on-one-machine) did carry it. We did not find the cause.
A host that withheld about 15% gave 181 ms at 100,000, 507 at 300,000 and 465 at 600,000. It carried 890,000 of a million, at 567 ms.

**Priorities lost.** From outside, we set the threads of the protocol, the rules, the stages, the log and the peers to nice -10. The table has the result, and on the busy host it carried 535,000.
Giving those threads time slices of 0.3 ms, which needs no privilege, carried 732,000 there at 2.5 s. Each is one run, and none was better than its baseline, so neither was built.

## 300,000 a second from 10,000 members, on seven replicas

One run at `aebb9ef3`, on a quiet host and with its data in memory, had a p99 of 316 ms at the worst site. **It is short of cores:** 1.7 of 32 were idle, and 50 threads were waiting for one.

| Cores | Each replica | All |
|---|--:|--:|
| Members' connections and feeds | 1.10 | 7.7 |
| The stages that check signatures and hash | 0.72 | 5.0 |
| The rules | 0.36 | 2.5 |
| The protocol, peers and log | 0.53 | 3.7 |
| The history and the rest | 0.25 | 1.8 |
| The lab's members and its proxy | | 8.3 |

Every step waits for a core. At the farthest gateway a batch took 170 / 250 ms, of which 19 / 94 were before its cut, 5 / 26 the block's way, 16 / 68 its execution, and 4 / 25 the votes' way.

After the fixes to members' moves, one run on another quiet host had 234 ms, and 504 for a payment. With priority for the block's threads it had 663, and members moved 383 times.

A smaller run's profile of the lab's lanes was flat, with signing at 7%. In the replicas' threads for members it showed one waste. Whenever a beat finds no input, the beat's poller is added to Tokio's again, and the kernel then walks every member's socket.
That was about 6% of those threads' time with 1,000 members at a gateway, and more while the load was light.

## At ten times the size

[The earlier calculation](the-whole-target.md#what-would-bind-at-ten-times-the-size) stands, and these runs add the disk's rate to it. Ten million a second would write about 3 GB/s on each replica, and hold 2.5 billion accounts in 200 GB.
The rules' thread binds first, then the link, and then the disk. All three grow with the whole ledger's load, because every replica does everything. Only shards lift them together: ten groups of replicas, each with some members' accounts and payment ids.
An offer already reserves the payer's money and an acceptance ends it, so the two could be the steps of a payment between shards. The payee's shard would record the acceptance, and the payer's would end the offer on its certificate.
That adds one commit, about 115 ms, to a payment. An offer could then expire only on the payee's shard's word, and a close of day would need a cut across all shards. None of this was built.

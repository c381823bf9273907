# Snapshots: when, how fast, and from whom

**Status:** partly replaced by [incremental snapshots](incremental-snapshots.md), which changed what is written and how often, and by [the disk's budget](disk-budget.md), which sets how fast.

**Summary:** At the same heights on all replicas, written in small syncs, fetched from several followers at once.

All figures are from `experiments/storage` unless stated, on a machine shared with other work (load average 30 to 95 on
32 cores). A snapshot of 3M accounts is 42.5 MB, takes 0.15 s to write at full speed and 0.4 s to load and verify. At
100M it is 1.48 GB, 5.6 s and 21 s.

Snapshots have since become [incremental](incremental-snapshots.md), and their distance no longer depends on the ledger's size.

## How fast

**The problem.** All replicas take a snapshot at the same height, so their writes fall together, and no majority is spared.
The p99.9 has 25 ms to spare over the floor.

`sync -- pacing`: the log's wait while seven replicas on one disk each write 40 MiB. Two runs, p99 in ms.

| | | |
|---|---|---|
| No snapshot | 4.2 | 8.0 |
| Write it all, then sync once | 104 | 84 |
| Sync every 4 MiB, at 16 MiB/s | 11.6 | 9.3 |
| Sync every 256 KiB, flat out | 6.2 | 5.0 |
| Sync every 256 KiB, at 64 MiB/s | 4.4 | 8.8 |
| **Sync every 256 KiB, at 16 MiB/s** | 6.7 | 9.7 |

**Wrong guess.** We thought that the rate was what mattered. It is the size of a sync: with small ones, no rate could be
told from no snapshot at all. The rate is still limited, to spread the CPU and to leave bandwidth at extreme load, where
the disk is the limit. It rises for a huge ledger, so that no snapshot takes much over 20 s.

## When

A fetcher can draw on several peers only if they hold the same snapshot, so the rule reads nothing but final headers and
the number of accounts (`schedule.rs`). A local timer would have been simpler, and would have left each fetch with one
source.

The first rule gave a snapshot every 28 s at peak. A restart at the worst moment then missed its 3 s:

| 3M accounts, blocks of 120 | Boot |
|---|---|
| 16,000 blocks to replay | 3.0 to 4.0 s, whatever the threads |
| The same, with the ledger's three stages on a thread each for a backlog of small blocks | 3.7 to 4.3 s, against 3.3 to 4.0 alternately |
| **9,000 blocks: a snapshot every 15 s, and 2.5 s to write it** | **1.9 to 2.5 s** |

Replay is spread thinly over hashing (the largest part), decoding and the rules. Threads did not help, though the machine
had no idle cores for them, so that is worth trying again; the change was two lines and was dropped. Halving the distance
costs 1% of a core. At 100M accounts, boot with 9,000 blocks took 23 s, nearly all of it the snapshot. The longest log at
that size is eight times as long, so by arithmetic the worst restart takes about 40 s and **misses** the 30 s target on a
machine as busy as this one. Replay has since become three to five times as fast: see [replay.md](replay.md).

At 1M/s that distance comes round every second, so only the first milestone in each 15 s of block time is taken. Block
time can stand still, so at most 15 milestones are skipped in a row.

## From whom

Each follower that holds the snapshot has a window of 4 MiB, so the near and the idle do most of the work, and the leader
is asked only if nobody else can be. When all chunks have been asked for, idle sources are asked for what others still
owe: a dead source then costs a round trip and not a timeout.

**After a crash** a fetch used to start over. Now, if the next life is offered the same snapshot, it reads the draft's chunks
again, checks each against the manifest as if a peer had sent it, and asks only for the rest. The options for knowing which
chunk a frame of the draft holds:

- *A list beside the draft.* A second file to keep in step with the first through a crash.
- *An index in each frame.* A new version of every snapshot, genesis and backup, for the sake of drafts.
- *Try the missing indices as the frame's salt, lowest first.* **Chosen.** Chunks are asked for in order, so a guess is soon
  right, and no format changes.

A draft of an older snapshot is not resumed, even if peers still hold it: the replica would then be a whole interval further
behind, which in a large ledger means fetching again. What is taken up is written again, for the reason that the
[log](log.md) rewrites its last frame. So resuming saves the network's time, and none of the disk's or the CPU's.

**A fetch timed out on its own work.** Its four seconds without a chunk ran while it made room for the new ledger, before it had
asked for anything. We looked because a replica that ran a tenth of the time spent 8 s on a fetch that came to nothing, and a
test then showed it. A huge ledger could have done the same on a sound machine. A fetch now has its own clock, which
moves by at most 250 ms between two turns of the worker.

In `kestrel-lab catchup --blocks 20000` (one run, load average over 100), 2.4 s passed from noticing the gap to the
installed snapshot, and 2.4 s more for the 4,493 blocks after it.

## What the others feel

`kestrel-lab catchup` first missed its target for a reason that had nothing to do with snapshots: [the lead moved](elections.md). These are
all the full runs since, each on a new seed, on 16 cores of a machine whose other cores were busy. The target is a fifth more at most.

| | Worst site's p99, ms: meanwhile / while it was down | Caught up in, s |
|---|---|---|
| The lead waits | 197 / 176 | 7.0 |
| And bulk is paced | 181 / 177, 197 / 181, **218 / 179** | 4.6, 6.2, 6.4 |
| And the [work on speed](../measurements/speed.md) | 199 / 170, 184 / 165, 171 / 166 | 6.2, 6.2, 5.1 |

What is left rises at all sites at once, and most in the half second in which the returning process boots, before it has a link. So it comes
from sharing one machine. Starting that process under `nice` took about 10 ms off those peaks in four boots each way, which was not worth
building. The lead's return now falls some 5 s later, outside these figures: in one run, 100 ms of transfers had a p99 of 241 ms there.

**Writing a large snapshot** is felt little. With 12 million accounts and seven replicas on one disk, a sync of the log took 0.5 ms longer and
execution no longer. Beside a lone log, writing 1.5 GB flat out delayed no sync beyond 1.3 ms, but *removing* it delayed one by 54 ms, and
cutting it down by 4 MiB every 10 ms by 2.6 ms. Old files are now freed in steps. We did not run 100 million accounts again.

## On a narrow link

**The problem.** Bulk has a connection of its own, and we took that to mean that no vote waits behind it. But a site has one uplink.
A source is asked for 4 MiB at once, which at 200 Mbit/s is 170 ms in front of its votes and its members' parcels, and the
nearest source is the very gateway that the absent replica's members are using.

| `catchup --blocks 15000`, one run each, shared machine | Worst site's p99, ms: meanwhile | while it was down | Caught up in |
|---|---|---|---|
| Links of 1 Gbit/s, bulk at full speed | 186 | 180 | 7.6 s |
| 200 Mbit/s, the same | 361 | 174 | 7.3 s |
| **200 Mbit/s, bulk at half of the link** | 186 | 180 | 7.6 s |

We considered a window that follows the delay, which needs no setting. It would have had to be built three times, for chunks, pulls
and old history, and a pull's one message of 4 MiB would still leave in a burst. One pace at the sender covers all three. Half is
enough at any load: the leader sends six copies, so one copy of the log takes at most a sixth of a link, and a pull can run three times
as fast. The price is a setting, `tuning.link_mbit`, which the lab gives as an operator would.

## What boot loads

Usually the newest snapshot. But the history syncs lazily, and a blackout leaves all replicas with the same snapshot and
perhaps the same gap below it, which no peer could then fill. So if the history lacks a block that the log still holds,
boot starts from the older snapshot. The alternative, not to name a snapshot until the history is durable, needs one more
exchange between workers and does not mend a history that is damaged later.

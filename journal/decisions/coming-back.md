# Coming back with a large ledger

**Status:** current.

**Summary:** A fetch goes to the disk and replaces the state only afterwards, a start reads its log a run at a time, and a catch-up pulls from several peers within a budget. A snapshot from elsewhere counts only with a certified seal.

With 100 million accounts, an emptied replica grew from 16 to 31 GiB and died, and a restart took 73 s. With 3 million, a catch-up took 3.3 GiB where its peers took 0.7.

The figures below are single runs with the test profile, on four cores of a machine whose load was 50 to 400. The load generator and all replicas shared those cores. Transfers had 32-byte references and
Zipf accounts. The runs with 100 million accounts had their data on a tmpfs. Only the run with 3 million accounts and files of transfers checked its answers.

## What held the memory

| Cause | Change | Effect |
|---|---|---|
| A fetch built the new state beside the old | Chunks are checked and written, and the state is loaded after the old one is dropped | A test holds a rebuild of 4 million accounts to 1.2 times the idle size |
| A catch-up executed all that it had pulled before any became final | 1 MiB is in execution or on its way to the archive, and a finalization overtakes waiting blocks | 737 MiB beside peers of 435. The keyed sums account for part of the fall from 3.3 GiB |
| A start read its whole log into memory | A scan keeps only where each final block lies | 380 MiB above the state, with a log of 1.3 GB |
| A backup's check loaded a second snapshot beside the first | The one to execute from is loaded last | 312 MiB for `backup` and 390 for `audit`, with a state of 280 |
| A checkpoint kept overwritten rows for 20 s | It is written without pauses once they are a fortieth of the state | 1.11 times the idle size, with 100 million accounts at 825,000 to 990,000 a second. Uniform traffic was not measured |

After the run of 737 MiB, pulls got a certificate in each 512 KiB, and a catch-up no longer ends with a backlog. That was not measured again. A small ledger stays above 1.2 times, since the buffers have a fixed size.

| Option for a fetch | |
|---|---|
| Drop the old state when the download begins | Not built. Keys could not be checked for half a minute, so `status` and the console would fail, and a failed fetch would need a replay |
| Start an empty replica without its genesis | Not built. It does nothing for a replica that is only behind |
| **Download to the disk, then drop and load** | Each chunk is hashed twice, and the load does not overlap the download: 4 to 6 s with 100 million accounts. Every crash leaves the old state or the new. A disk that damages the file in between stops the replica |

## Seals

A replica saves a snapshot at each block that begins a seal. It keeps the newest one whose seal is certified, the proof, and every block above it. So three replicas can serve a fourth although they can certify nothing.
Before the first seal they keep every block. Under `kestrel recover`, and only if neither exists, a survivor's snapshot is taken on its sums.

| Question | Chosen | Rejected |
|---|---|---|
| The floor and the seal | The floor may rise, but nothing above the sealed snapshot is deleted, and the replica asks for a new seal | A rule that refuses such a floor would break programs that call `set_floor`. Nor would it help a replica that failed to save that snapshot |
| An old seal | A fetch asks for a new one, and downloads while it is pending | Scheduled seals are up to two minutes old at the target, which is 6 GB of log |
| A backup | It takes the newest snapshot, and reaches any seal at or above it | Using only sealed snapshots would make `--recent` up to an hour long |
| A forgery | After the first, each download has one source, so the second names its author | A list of chunks' hashes would name the chunk at once, but every replica would have to store it |

## Time

The roofline is for 100 million accounts, a million operations a second and 1 Gbit/s.

| | Bound | Measured |
|---|---|---|
| Loading the state | 1.7 GB to read, 2 s of CPU to hash, 2.5 s to index | 12 s of CPU, in 3.8 s |
| Downloading it | 14 s | 20 s for 1.13 GB, at 60,000 a second |
| Replaying | 8 million a second, on the thread that applies | 1.0 million at first. 2.3 million with runs of 65,536 requests and the history on another thread, which were not timed apart |
| Writing a snapshot | about 7 s of one core | 23 s under overload, while each chunk waited for execution's lock. Chunks are now copied eight at a time, which was not timed at this size |
| A restart | 2 s, and the replay | 18 s, of which 11.5 replayed 27 million transfers |
| Catching up | 1.1 s for each second behind, at 66 bytes an operation | see below |
| `init` | 25 s to parse the file on one core | 91 s at first, and then 70 s. A third is the kernel's page faults |

One peer gives bulk traffic half of its link, which is less than the log. So one pull at a time could never gain ground. In the timed simulation, a far replica was cut off for 3 s at the target rate:

| Open ranges of 1 MiB | The leader retains | Abreast after |
|---|---|---|
| 16 | 24 MiB | 12 s |
| 16 | 64 MiB | 11.75 s |
| 32 | 24 MiB | 13.25 and 14 s |
| **32** | **64 MiB** | **7 and 7.25 s** |

We guessed that 16 ranges would fill the link, but they all wait for the farthest peer. With 32 the replica reached the tip sooner, and then fell behind twice: 24 MiB is under 0.4 s of log, less than the hand-over to Raft takes.
By these rates a rebuild takes about 75 s: 3 for the genesis, 25 for a new seal and its download, 3 to load, and the rest to catch up. At that size and rate it has been run only [from a very short log](#seven-large-ledgers-on-one-machine). At 60,000 a second, [one that fetched a snapshot](#a-large-rebuild-that-fetches-a-snapshot) took 40 s.

The archiver took 7.3 million transfers among 3 million accounts in 5.9 s, its first snapshot included. That is 1.2 million a second, and nearly all of the gain is that of the keyed sums. Keeping freed memory gave at most a tenth.

## Sizes by the number of accounts

The manual's 128 bytes of memory and 130 bytes of disk for each account come from these figures. Up to five snapshots exist at once.

| Accounts | Give it | Idle | Under load | Peak of a restart | Peak of `init` | One snapshot | Loading it on 4 cores |
|---|---|---|---|---|---|---|---|
| 30 million | 4 GiB | 2.3 GiB | 2.5 GiB | 2.5 GiB | 2.7 GiB | 0.3 GB | 2 s |
| 100 million | 12 GiB | 7.5 GiB | 8.3 GiB | 7.9 GiB | 9.0 GiB | 1.1 GB | 4 to 6 s |
| 250 million | 30 GiB | 18.7 GiB | 21.9 GiB | 21.1 GiB | 22.5 GiB, extrapolated | 2.7 GB | 9 to 22 s, on 8 cores |

## Seven large ledgers on one machine

These are single runs at 1,000,000 transfers a second, of `14e4468f` or of a test build soon after it. Those on the busy machine had real-time priority.

| Machine | Replicas; accounts | Result |
|---|---|---|
| Quiet, and newly started | 7; 100 million, for 8 s | The worst site's p99 was 6,837 ms, and a replica took at most 8,839 MiB. |
| The same | 7; 100 million, for 30 s, with a restart at 5 s and an emptied disk at 15 s | 695,000 a second were carried, with a p99 of 34 s and no wrong answer. The restart took 13.6 s and 9,165 MiB. The rebuild took 13.9 s and 9,453 MiB, from a log that was only 15 s long. |
| Busy | 1; 3 million, and 1; 50 million, with no network | Both had a p99 of 44 ms. So the size alone costs little. |
| Busy | 7; 40 million | The p99 was 210 ms. It was 145 outside the snapshot, during which a round of the log took 8 ms. |

The first two snapshots are whole, all seven replicas write them at the same height, and at this rate each is urgent after 2 s. With 100 million accounts they wrote 500 to 800 MB a second to the one disk that also holds their logs.
That, and the slow first touch of a new machine's memory, are our two suspects for the 6.8 s. Neither is proved.

We [tried](../../experiments/snapshot-rest.patch) letting an urgent snapshot rest for twice the time by which its last slice was late. With 40 million accounts on the busy machine the p99 was 1,382 ms with that and 534 without,
and a replica took 300 MiB more. Builds shared the disk, so the latencies say little, but nothing spoke for keeping it.
We also considered making the first snapshot of a large ledger due later. That would only have moved it out of an 8 s benchmark.

## A large rebuild that fetches a snapshot

This is one run of the release build of `5ed294cf`. The machine was busy, with a load of 80 to 125 on 32 cores. The three replicas and the load generator had ordinary priority, and shared eight cores with other work. The data was on a tmpfs.

    kestrel-lab bench --replicas 3 --accounts 100000000 --rate 60000 --link-mbit 1000 --dir /dev/shm \
        --retention-mib 16 --seconds 240 --fault 110:wipe:2 --seed 1166249379

The emptied replica's log shows that it fetched the snapshot of height 23,016, and then pulled 22,936 blocks.

| | Measured | Target |
|---|---|---|
| Serving again after | 40.0 s, of which 6.2 loaded the genesis, 20.4 downloaded the snapshot, 4.5 loaded it and 7.2 caught up | 2 minutes |
| Its peak memory | 8,515 MiB, which is at most 1.01 times its peers' 8,451 and 8,527 | 1.2 times |
| Wrong or missing answers | none of 14,400,000, with all three replicas checked | none |

The worst site's p99 was 65 ms before the fault, and 158 ms over the whole run. The longest stall was 165 ms, the longest wait 390 ms, and latency was normal again after 43 s. With a million accounts, such a rebuild took 1.8 s.

The targets are for seven replicas at a million a second, so this run does not show that they are met. There the log grows 17 times as fast during the download, and a real disk must take both.

## What failed

- A fetch that passed over snapshots of little use delayed the next fetch by 3 s, even when the blocks were gone. The replica then ended its catch-up and began the same again (seed 778).
- Ranges were first a sixteenth of the window. Together they were then one window in each round trip, which is the cluster's own pace.
- A late answer to an earlier survey counted as "I have nothing", and ended a fetch after a forgery. An answer now repeats its question.
- Keeping more blocks below the floor let an overtaken archiver go on at one replica and not at another. Those blocks are now for peers only.

## What binds next

- A catch-up checks members' signatures again, so under signed load it is only as fast as that. A restart [no longer does](key-tables.md#what-each-change-gave).
- One thread encodes a snapshot. With 250 million accounts that takes longer than the 15 s between two, so the replay grows.
- `init` parses its file on one thread.

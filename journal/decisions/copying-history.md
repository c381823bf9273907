# Copying history from several peers

**Status:** partly replaced by [one-floor](one-floor.md).

**Summary:** A sliding window of pieces from several peers, paced to half the link and checked from the top.

**The problem.** A replacement replica asked one peer for 1 MiB at each tick of 100 ms, and so copied about 9 MB/s. All that time it counts as one of the three failures.
The target is 40 MB/s on links of 1 Gbit/s at peak load, with a worst-site p99 of 135 ms.

| Option | | |
|---|---|---|
| Larger answers, still one at a time | A message of 4 MiB holds the link for 33 ms, and one slow peer sets the pace | no |
| Copy whole segment files, with their indexes | Hardly any CPU. But segments end at different heights on each replica, and an index could not be checked against the chain | no |
| Fill several gaps at once, each from a certificate | Each needs its own signature checks and its own growing segment | no |
| **A sliding window over the top of one gap** | Pieces arrive in any order, and are checked in order, as before | yes |

Only the last was built. Up to 64 pieces of 256 KiB are in flight or waiting. The window starts at one piece and grows as TCP's does, so a gap that nobody can fill costs one request at a
time. Each piece goes to the peer with the least product of latency and outstanding requests (the peak-EWMA rule of Finagle), and the leader is spared. Requests are paced to half of
`tuning.link_mbit`. Peers keep no state. A history counts as whole only once what was copied has been synced, since no log holds those blocks.

**What it comes to.** [Performance](../measurements/past-runs.md#rebuilding-a-replica) has the runs: 36 to 39 MB/s over a copy of ten seconds, which is four times as fast and **misses the target**.
The p99 was 124 to 126 ms.

**Wrong guesses.**

- We took the first result, 36 to 38 MB/s, for the limit of one core: a profile showed the archive thread busy for 3.75 s of a copy of 4.8 s, about two fifths of it in checking. So checking moved to a second
  thread, and blocks are stored as they came. The rate stayed at 36 to 39 MB/s. That second history had 27 bytes a transfer where the first had 34, so about 30% more transfers were copied
  each second, but the two sets of runs differ too much to prove a gain.
- A trace on a crowded machine then showed about 15 MB/s while the replica was still catching up, with pieces waiting to be stored, and the full pace of 62 MB/s afterwards. So a short copy may understate a long
  one. `serving_copy_mb_per_s` now reports that later rate, and has yet to be measured on a quiet machine.
- The time left assumes that the missing blocks are like the recent ones. It was within 1.2 s, half way through a history of peak load, and up to 7 s too long where a surge had made the older blocks larger.

**Two seeds of the simulator still fail**, of the first 40,000: 18749 and 39737. Both have a window of 1 KiB, delays of up to 80 ms and a bare majority. The cluster settles throughout, but the stand-in clients resend
faster than it can order, and a member's queue grows to many seconds. The real client, which under retention gives up after 3 s, then gets no answer for 15 s. No answer in either lacks history, and the cause
looks like flow control, but that is not shown. Before the plot `LastCopy` moved the schedules, one other seed of those 40,000 failed (4034, with blocks that were never archived).

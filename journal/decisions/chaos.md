# Chaos, and its checker

**Status:** current.

**Summary:** Faults on real processes, checked by replaying the final log and not by searching for an order.

**Problem.** The simulator runs the real protocol but not the real shell: threads, sockets, TLS, gRPC, the client
library, the kernel's files, and what anything costs in time. Something has to hold the shipped binary to the promises.

**The checker.** A general linearizability checker (Knossos, Porcupine) searches for an order that explains the
history. Kestrel's answers name their own height, so there is nothing to search for: the final log is the only
candidate. The checker replays it through a model of about a hundred lines, and checks each answer against it, and
real time against heights. That is a few sorts, so a million calls are no burden. Its unit tests spoil a right history
in 25 ways and demand the right promise's name for each.

**The members.** The client library is too well behaved for this. It leaves a replica that says it is unwell, and a
replica that answers when it should not is just what we are looking for. So half of the transfers and most reads are
single gRPC calls to any replica, with no delay, and partitions never part members from replicas.

**Can it fail?** The seven bugs of `check/planted`, one run each with seed 1, on a busy machine:

| Planted bug | Faults, seconds | Violations | First sign |
|---|---|---|---|
| Finalise on three votes | all, 60 | 2,745 | A header's proof lacks a majority |
| Read from speculative state | all, 60 | 16,365 | A balance that the log does not give, after 1 s |
| Read at the leader's commit index | all, 60 | 621 | Height 334 after 336 had been shown, after 6 s |
| Rollback keeps used numbers | all, 60 | 51 | Replicas stop as diverged |
| Trust an old disk | all but `amnesia` and `hunt`, 60 | **0** | |
| | all, 90 | 102 | Replicas stop as diverged |
| Votes for an older term (Figure 8) | all, 90 | **0** | |
| | `hunt`, 90 | 7,350 | An acknowledged transfer is not in the log |
| Vote before fsync | all but `power-cut`, 90 | **0** | |
| | all, 90, seeds 1 and 2 | 12,194 and 8,449 | An acknowledged transfer is not in the log |

I expected random kills, restores and partitions to find the old disk. They did not: it does harm only if a bare
majority acknowledged something, one of it forgets, and the rest of it is away. `amnesia` stages that, and `hunt` cuts
off leader after leader. Both were added after the misses; the first four rows are from before. Figure 8 still needs
`--faults hunt`, which is worth running apart.

**Losing unsynced writes.** Killing a process loses nothing that the kernel has been given, so a vote before fsync was out of
reach at first.

| A disk that forgets, by | |
|---|---|
| A switch in the store | It would be in the binary that holds money. |
| FUSE, or device-mapper | The most faithful, but needs privileges that a test suite does not have. |
| Stopping the log's thread with `ptrace` | Shows who does not wait for a write, but not a sync that was left out. |
| **A library that the lab preloads** | 90 lines of C around `pwrite` and `fdatasync`. The binary is the shipped one. |

Only the last was built (`lab/src/cluster/power.rs`). It notes where each file's data ended before its first unsynced write, and after the kill
the lab keeps a random part of what follows. (At first it went by the file's size, and went blind to the log once that grew in
strides of zeros.) `power-cut` also makes syncs stick for up to 0.6 s first, since a sync
otherwise ends long before a vote arrives anywhere. It loses what was appended, and [a directory's unsynced names](blind-spots.md#names-on-real-disks).
Writes over other data are left to the simulator. The same library sets the wall clock, for the fault `clock`.

**What it found.** The first run of `hunt` on the unplanted binary, meant only as a control, never finished: retries
had made the history's search quadratic ([bugs](../bugs/early.md)). The simulator could not see that, since a search costs it no
time.

**Runs since that fix.** Nine of 90 s: seeds 1 and 11 to 17, seed 1 twice, with 1 or 7 replicas, with and without
delays, at up to 10,000/s. 590 faults, 1.75 million acknowledged transfers, 520,000 reads and no violation. Nine
earlier runs with 3, 5 and 7 replicas found none either. With `power-cut`: seven runs of 60 or 90 s, seeds 201 to 204 and 211 to
213, with 69 cuts that took 77 MB of unsynced writes, 1.18 million acknowledged transfers and no violation.

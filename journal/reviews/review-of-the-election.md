# A review of three changes to the election

It attacked the copy of a better log ([H4](../bugs/consensus/H4-no-leader-with-one-link-down.md)), the bound on resends ([E2](../bugs/consensus/E2-backlog-sent-without-bound.md)),
and the timeouts that stretch ([T4](../bugs/tests/T4-starved-tests.md)). It found two stalls, and nothing that forks the log or loses a block. All runs were of whole replicas
in memory or in the simulator, and none was of real processes.

- [G1: After a network had flapped, there was no leader for up to 35 s](../bugs/consensus/G1-no-leader-after-flapping.md)
- [G2: A candidate never finished copying a log over a thin link](../bugs/consensus/G2-log-copied-over-a-thin-link.md)
- [G3: No test noticed three bugs that were planted in the copy of a log](../bugs/tests/G3-untested-rules-of-the-copy.md)

## What held

- **Crashes around a copy.** 600 runs of five or seven replicas had changing stars, two hubs, messages up to 4 s late, and torn writes. They made 847 copies, and 223 of those were followed by a crash within 30 ms.
  No final block differed, no term had two leaders, and nothing panicked. This is weak evidence of safety: 100 such runs did not find a planted copy without votes either. They lost no disks.
- **The model's other two bugs.** Copying before the votes, and leading before the copy, each fail tests in `star.rs`. The `star` seeds do not find the first.
- **By reading, the copy.** A ballot counts for one term and one end, and any log that was ever a leader's is safe to stand for, so a stale `Tail` does no harm. A copy whose parent is below the final height is ignored, so
  `maybe_append` always finds the parent. A recovery round or a new timeline ends the voter and its copy. The copy is no larger than the owner's blocks that are not final.
- **By reading, the stretch.** Linearizable reads and the recency of keys go by which of the reader's own heartbeats a peer has answered, and not by how long that peer counts as live. There are no leases.
- **By reading, E2.** A probe whose answer is ignored is sent again after the next heartbeat.

Three checks can be removed without failing the replica's tests or the `star` seeds: that the copy's parent is still in the log, and that the replica is still a candidate and has synced its log when it takes the copy.
We found no history in which one of them alone prevents a fork.

# A review of three changes to the election

It attacked the copy of a better log ([H4](bug-H4-no-leader-with-one-link-down.md)), the bound on resends ([E2](bug-E2-backlog-sent-without-bound.md)),
and the timeouts that stretch ([T4](bug-T4-starved-tests.md)). It found two stalls, and nothing that forks the log or loses a block. All runs were of whole replicas
in memory or in the simulator, and none was of real processes. The tests are in `crates/replica/src/recovery/tests`.

| Id | Finding | Cause | Test |
|---|---|---|---|
| G1 | After a network has flapped, there is no leader for up to 35 s although it is whole again. T4's fix caused this. | Short outages count as lapses, so the stretch reaches 3 s. `await_outcome` multiplies that by up to eight and keeps the result. A ballot is sent once, so if it was lost, everybody waits that long. | `a_network_that_has_stopped_flapping_soon_has_a_leader` |
| G2 | A copy of 15 MiB never completes at 10 Mbit/s or less, and takes 18 s at 20 Mbit/s. | The candidate asks again for a piece after 1, 2 and 4 s, however long the last one took. The repeats delay the next piece, and after 15 s it throws away all that it has. | `a_long_log_is_copied_over_a_thin_link` |
| G3 | One of the model's three bugs, copying another log than the one voted for, passed the replica's tests and the `star` seeds. So did counting votes of different terms, and taking a piece twice. | The simulator seldom copies a log: 6 times in CI's 120 `star` seeds, and never in the first 200 ordinary ones. It cuts its star only once its other faults have ended. | The other three tests in `star/delays.rs`. Each fails with one of those bugs. |

## G1 in numbers

The time from the last outage to the next final block, as the 90th percentile and the maximum of 200 seeds. Outages lasted 1 to 2 s, with 40 to 440 ms between them.

| Replicas up | With the stretch | Without it | With the stretch added to the wait as it is now, and not doubled |
|---|---|---|---|
| 7 of 7 | 11.9 s, 28.9 s | 0.9 s, 2.2 s | 3.5 s, 5.2 s |
| 4 of 7 | 25.1 s, 33.9 s | 1.3 s, 9.5 s | 7.5 s, 12.9 s |
| 3 of 3 | 19.8 s, 34.8 s | 0.9 s, 4.1 s | 3.6 s, 6.2 s |

T4's own test passes with the last of these. G2's test passes if the wait for a piece grows by twice the time that the last one took.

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

# Running the tests on many seeds

**The problem.** An audit planted 32 bugs, and 10 passed every check. It also ran the timed scenarios on other seeds than their own, and
those of packet loss failed. The fault simulator ran 2,000 seeds in CI, although several real bugs had shown in one seed of 10,000 or
fewer, and it did not run the transport at all.

## The timed scenarios

`SCENARIO_SEED` draws the members' traffic, the losses, and the moments at which the replicas start. Without the last, the scenarios that have
no members would be the same on every seed. Seed 0 is the old schedule. `.ci/scenario-seeds FIRST LAST` runs a range of seeds and lists what fails.

On seeds 1 to 20, two `loss::` scenarios failed until [the transport was fixed](packet-loss.md#a-second-repeat). Now 65 of the 66 scenarios pass on all twenty, and CI runs them so.

**`overload::forty_seeds_recover` still fails on two of them**, and CI runs it on the default seed alone, while `crates/sim/tests/known_seeds.rs` expects those failures. Scenario seed `s` runs the forty overloads from `40 s`. Overloads 0 to 299 pass, where
seven failed. Of 300 to 839 two fail, and they are open. `kestrel-lab sim --overload --from N --seeds 1` repeats one.

| Overload | What is wrong |
|---|---|
| 302 | Two cores, 900 members, costly messages and a leader that is cut off. Half of the transfers are ordered twice, and the backlog takes 9.3 s where 9.1 are allowed |
| 605 | A leader that wakes from a pause says that it serves for half a second, although it is 2 s behind. The p99 is 142 ms two seconds later, against 119 |

Overload 253 was like 605, after a partition. A replica took the certificate that it had known before for the newest, and so thought itself up to date. It now waits for a majority's heartbeats.
In a pause those lie unread, and ignoring the old ones did not help.

## The fault simulator

CI runs seeds 0 to 19,999, which take 40 minutes of CPU time, and 97 s on 32 cores that others were using too. `cargo test` runs the first 2,000.

A third of the seeds send all but bulk messages through the production transport, over stand-ins for TCP and QUIC that suffer the run's faults. An
oracle demands that each stream delivers each message once, unaltered and in order, and that a loss is repaired within 600 ms. The rest keep the old
network, because it reorders and repeats messages in ways that the transport would hide from the replicas. Congestion control is left to the timed
simulation.

[The planted bugs](../experiments/planted/README.md#clients-credits-and-the-transport) show what the new tests catch.

## A restored test found a defect

5c9ee30 dropped `a_repeat_counts_until_the_history_has_answered_it` along with the code that it tested. Restored as a scenario, it failed: a repeat that
waited for the history counted only against the gateway's memory. It now counts against the gateway's whole budget of transfers too. It does not count against
the member's credit, because the copies that a client left behind when it failed over would then keep out what it sends once it is back.

## Two tests on real processes that fail on a starved machine

Neither test was changed.

- `a_suspended_member_is_told_so_and_writes_nothing_even_after_a_restart` failed 9 of 1,500 runs, with 24 at once on four cores. Just after the restart the replica served before the block
  that held the suspension was final again. It now serves only once it has been up to date in its present life.
- `large_blocks_wake_each_replicas_threads_and_give_one_result` failed once, at a load average of 200: a replica's threads had not gone back to sleep. We did not find out why.

## After the last changes to the leader's rules

80,000 new seeds passed at 8904a52. Of 90,000 at 89eb2b2, one failed, which was [O3](bug-O3-wrong-reason-for-a-retry.md). At 46998e7, 1,000 seeds of each of the six hardships ran, and two of `long-pause` failed.
Both fail at de2f076 too. Neither the oracle nor the system was changed for them.

- In 35000398 the only replica pauses for 40 s and then loses power. It serves the other callers at once, but those that use the real client's protocol get no answer. That fits
  [E6](bug-E6-dial-outlives-a-power-cut.md), whose fix the simulator does not model. The dial itself was not traced.
- In 35000831, after a pause of 90 s, one replica keeps 32 blocks more than the others, and they refer readers to it. Those answers are true. The oracle demands `too old`, since it allows a retention clock
  to lag only on a replica that was restarted after the pause.

Of 40,000 ordinary seeds at 46998e7, one failed. In 35015605 gateways of 2 KiB answer a steady 80 batches a second, and a backlog outlasts the deadline, as in [H11](bug-H11-leader-wakes-and-serves.md#still-open).

# Running the tests on many seeds

**The problem.** An audit planted 32 bugs, and 10 passed every check. It also ran the timed scenarios on other seeds than their own, and
those of packet loss failed. The fault simulator ran 2,000 seeds in CI, although several real bugs had shown in one seed of 10,000 or
fewer, and it did not run the transport at all.

## The timed scenarios

`SCENARIO_SEED` draws the members' traffic, the losses, and the moments at which the replicas start. Without the last, the scenarios that have
no members would be the same on every seed. Seed 0 is the old schedule. `.ci/scenario-seeds FIRST LAST` runs a range of seeds and lists what fails.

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

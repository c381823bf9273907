# Running the tests on many seeds

**Status:** current.

**Summary:** CI runs 20,000 fault seeds, a third of them through the transport, and 1,600 overloads. The timed scenarios take any seed.

**The problem.** An audit planted 32 bugs, and 10 passed every check. It also ran the timed scenarios on other seeds than their own, and
those of packet loss failed. The fault simulator ran 2,000 seeds in CI, although several real bugs had shown in one seed of 10,000 or
fewer, and it did not run the transport at all.

## The timed scenarios

`SCENARIO_SEED` draws the members' traffic, the losses, and the moments at which the replicas start. Without the last, the scenarios that have
no members would be the same on every seed. Seed 0 is the old schedule. `.ci/scenario-seeds FIRST LAST` runs a range of seeds and lists what fails.

On seeds 1 to 20, two `loss::` scenarios failed until [the transport was fixed](packet-loss.md#a-second-repeat). Now the scenarios pass on all twenty, and CI runs them so.

Scenario seed `s` would have `overload::forty_seeds_recover` run the forty overloads from `40 s`. CI runs that test on seed 0, and overloads 40 to 1,599 as `the_rest_of_sixteen_hundred_overloads_recover`,
which takes about 100 minutes of CPU time. All of them pass. Their limits are in simulated time, so the machine's speed has no part in the verdict. `kestrel-lab sim --overload --from N --seeds 1` repeats one.

Seven of overloads 0 to 299 once failed. These two of 300 to 839 failed for longer, until [H11](../bugs/consensus/H11-leader-wakes-and-serves.md) was fixed.

| Overload | What was wrong |
|---|---|
| 302 | Two cores, 900 members, costly messages and a leader that is cut off. Half of the transfers were ordered twice, and the backlog took 9.3 s where 9.1 are allowed |
| 605 | A leader that woke from a pause said that it served for half a second, although it was 2 s behind. The p99 was 142 ms two seconds later, against 119 |

Overload 253 was like 605, after a partition. A replica took the certificate that it had known before for the newest, and so thought itself up to date. It now waits for a majority's heartbeats.
In a pause those lie unread, and ignoring the old ones did not help.

## The fault simulator

CI runs seeds 0 to 19,999, which take 40 minutes of CPU time, and 97 s on 32 cores that others were using too. `cargo test` runs the first 2,000.

A third of the seeds send all but bulk messages through the production transport, over stand-ins for TCP and QUIC that suffer the run's faults. An
oracle demands that each stream delivers each message once, unaltered and in order, and that a loss is repaired within 600 ms. The rest keep the old
network, because it reorders and repeats messages in ways that the transport would hide from the replicas. Congestion control is left to the timed
simulation.

[The planted bugs](../../check/planted/README.md#clients-credits-and-the-transport) show what the new tests catch.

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

80,000 new seeds passed at 8904a52. Of 90,000 at 89eb2b2, one failed, which was [O3](../bugs/retention/O3-wrong-reason-for-a-retry.md). At 46998e7, 1,000 seeds of each of the six hardships ran, and two of `long-pause` failed.
In both the simulator was wrong, and both now pass in `crates/sim/tests/known_seeds.rs`.

- In 35000398 [a machine that had lost power never reset its clients' connections](../bugs/tests/E6-simulator-had-no-resets.md), as a real one does.
- In 35000831 [the oracle rejected true answers](../bugs/retention/L4-retention-lags-after-a-pause.md) about a replica whose retention lagged after the pause.

Of 40,000 ordinary seeds at 46998e7, one failed. In 35015605 gateways of 2 KiB answer a steady 80 batches a second, and a backlog outlasts the deadline, as in [H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open).

Of 60,000 more at 0d3beb6, three failed. Two were [Q11](../bugs/retention/Q11-empty-block-ages-history.md). The third is traced below.

### Seed 36032566

It fails at c2407c0 too: one batch gets no answer for 30 s. There is no backlog, and nothing is lost. The batch is refused for load, with a retryable error, at 23 of its 24 attempts. These alternate between the two healed gateways, which have 2 KiB each.

- Replica 1 stays cut off from the leader, so it catches up from replica 0 twice a second. This seed fetches a snapshot when it is 16 blocks behind, and it installs 46 in 25 s. It thereby skips every block that holds one of its own batches.
  Those stay unanswered and fill its memory. The one attempt that it let in is among them. A real replica takes a snapshot only when it is 16,384 blocks behind, or when no peer gives it the blocks. Otherwise it pulls them and answers.
- At replica 0 the member's share holds about six batches. Another client of the same member keeps it full with some 100 retries a second of requests that are over bound. About one in four of the starved client's attempts finds room, and this batch missed twelve times in a row.

| The same seed, with one change | Result |
|---|---|
| More time | Replica 0 lets the batch in 47 s after the healing, and answers it within 50 ms. Every other check passes |
| Gateways of 4 KiB, or the real 32 MiB | Passes, and the whole run takes 13 s |
| The real gap for a snapshot | Passes, and the whole run takes 13 s |

So this is [H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open)'s refusal by chance at a full share. Its scenario fails with 3 of 2,000 other dice, which is too rare for a test of its own. In those three, too, one gateway's memory
stays full, and all pass if they are given up to 20 s more.

### 120,000 more at c2407c0

Four of the seeds from 40000000 failed. Each misses the deadline of 30 s with batches still open, and each is [H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open). Given more time, each answers them all and passes every other check.
Each also passes in time once its shrunken bound has the real value.

| Seed | The bound | Open a second after the healing | How they drain | Length of the run, with more time | With the real bound |
|---|---|---|---|---|---|
| 40033866 | Gateways of 2 KiB | 4,047 | About 120 a second | 47 s | 14 s |
| 40035375 | A window of 1 KiB and four blocks. The gateways have their real size | 4,585 | A steady 120 a second | 54 s | 15 s |
| 40093605 | Gateways of 2 KiB | 157 | About four a second, and the last few more slowly. As in 36032566, one of the two gateways skips its own batches with snapshot after snapshot, and stays full | 68 s | 13 s |
| 40106919 | Gateways of 2 KiB | 2,420 | A steady 80 a second | 39 s | 8 s |

### 40,000 more at d3911503

One of the seeds from 41000000 failed. In 41031294 four replicas referred readers to a gap that every replica lacked, instead of saying `too old`. The oracle was right. That is [F11](../bugs/retention/F11-gap-on-offer.md), which is fixed.

### More at 041183e4, and with the fix of F11

40,000 seeds from 42000000 ran at 041183e4, and 70,000 from 43000000 with the fix of F11. Five failed. These four missed the deadline with batches still open, and each is [H11](../bugs/consensus/H11-leader-wakes-and-serves.md#still-open).
All were traced with that fix, and fail in the same way with it.
Given more time, each answers all its batches and passes every other check. Each also passes in time once its shrunken bound has the real value.

| Seed | The bound | Open a second after the healing | How they drain | Length of the run, with more time | With the real bound |
|---|---|---|---|---|---|
| 42014624 | Gateways that let in 16 transfers, instead of 262,144 | 155 | Four are left after 21 s, and one at the deadline. That one was refused for load, with a retryable error, at all of its 25 attempts, while other batches were answered. It settles 43 s after the healing | 48 s | 7 s |
| 42038479 | Gateways of 2 KiB | 2,972 | A steady 75 a second | 49 s | 10 s |
| 43007990 | Gateways of 2 KiB | About 2,800 | About 60 a second | 59 s | 10 s |
| 43058777 | Gateways of 2 KiB | About 950 | About 30 a second, and two are left at the deadline | 40 s | 10 s |

### Seed 43044913

This one was not H11, but a lasting stall. It is fixed as [H14](../bugs/consensus/H14-probe-below-what-matched.md).

### With the fix of H14

That fix changes the course of about one seed in fifty. With it, 30,000 seeds from 44000000 ran, and 44016472 failed. It has gateways of 2 KiB and 16 transfers, and two batches are open at the deadline.
Given more time it passes every check, in a run of 41 s. That fits H11. It was not run with the real bounds.

## The suites on real processes, run again and again

At 041183e4 each suite ran whole four times, at load averages of 60 to 400. The first three runs went on beside the fourth, which was part of `.ci/run`. **All passed,** and none was repeated after a failure. Times are in seconds.

| Suite | Runs |
|---|---|
| `api` | 25, 23, 24, 33 |
| `backup` | 14, 16, 13, 13 |
| `client` | 23, 24, 19, 18 |
| `operating` | 262, 277, 248, 248 |
| `attacks` | 252, 227, 218, 254 |
| `hard_bounds` | 305, 280, 226, 245 |
| `commands` | 32, 34, 31, 33 |
| `promises` | 29, 29, 28, 30 |
| `proxy` and `networks` | 6, 7, 7, 4 |
| The Python client, Schemathesis and the console | 307, 274, 224, 193 |
| The outside check: its own tests, each fault, and a storm | 539, 423, 511, 472 |
| `check/cases/run` | 178, 188, 175, and one that was not timed |

The Rust suites had run twice before. At c2407c0, on a machine as busy, three tests failed: [T14](../bugs/tests/T14-outage-on-starved-cores.md), which is open, [T16](../bugs/tests/T16-readiness-in-a-silence.md) and [T17](../bugs/tests/T17-lead-moves-before-the-cut.md).
At 9773c4b2, with the fixes of those two, all passed.

## What CI does not run

CI runs all three tests that are marked `#[ignore]`, and skips no Python or browser test. The nine tests that step aside on a machine that lacks a privilege [fail there instead](../bugs/tests/T8-tests-that-did-not-run.md).

| Not run | Why |
|---|---|
| `overload::forty_seeds_recover` on scenario seeds 1 to 20 | It would repeat overloads 40 to 839, which CI runs anyway |
| The two `no_run` examples, in `kestrel-client` and `kestrel_lab::cluster` | They need a cluster, so they are only compiled |
| The libFuzzer binary in `fuzz/` | It needs a nightly toolchain, and has no end. The tests of `crates/fuzz` run its targets |
| The RustSec advisories, unless a copy is at hand | Fetching them needs the internet. `.ci/audit --online` does it, and `deny.toml` gives the reasons for the two that it ignores |
| The planted bugs, other than the model checker's | Each needs a build of its own. CI checks only that their patches apply |

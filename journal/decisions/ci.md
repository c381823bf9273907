# The schedule of CI

**Status:** current.

**Summary:** The steps of `.ci/run` run side by side. Those with limits in real time get cores of their own, and the simulator runs beneath them on every core, under `SCHED_IDLE`.

## The problem

A run took 40 minutes on 32 cores, because its phases ran in turn: 155 s for clippy and the test build, 1,070 s for `cargo test`, 700 s for the seeds and the release build,
446 s for the clients and the outside check, and then the cases. `cargo test` runs its 40 binaries one after another, and most of that time is spent asleep.

The lower bound is the CPU time. Scaled from samples on a busy machine, the simulator needs about 340 core-minutes: 77 for the fault seeds, and 130 each for the overloads and the scenarios.
The builds need about 70. So no schedule takes less than 13 minutes on 32 cores, before any test on real processes is counted.

## The options

| Option | Result |
|---|---|
| Divide the cores: 16 for the simulator, and 16 for real processes | Not built. Half the machine would mostly sleep, and the tests on real processes would have half the cores that they had. We estimated 21 to 25 minutes. |
| Run the simulator everywhere under `nice` | Not built. The kernel does not treat such a core as idle, and a thread that wakes may wait for the rest of a time slice. |
| Run the simulator everywhere under `SCHED_IDLE` | Chosen. A thread that wakes preempts it at once. |
| Skip a simulator binary that has passed before | Not built. Nearly every change alters that binary. |

The real-time steps keep the share of cores that they had: one Rust test for each core, and one case for every two. Each step is a process group and not a session,
since Linux's autogroups share the cores equally among sessions, whatever their priorities. The simulator still shares caches, memory bandwidth and hyperthreads with them, as it would on cores of its own.

## mimalloc in the simulator's tests

CPU seconds, in three pairs of runs on a busy machine, at `opt-level = 2`:

| Test | glibc | mimalloc |
|---|---|---|
| Five overloads | 52.2, 60.0, 48.5 | 41.2, 46.9, 38.8 |
| 200 fault seeds | 46.7, 47.3, 47.4 | 48.3, 49.0, 44.2 |

It saves a fifth of the timed simulation. We had expected the fault seeds to gain too, and they did not.

## Planted bugs

As patches, the 138 bugs broke whenever a line within three of theirs changed. Each is now the exact text to replace, with only as much context as makes it unique.

## Measured

A run from a fresh clone at `67a57eef` took 21 min 33 s on 32 cores, with the crates and Debian's packages already downloaded. A few clusters and one test build ran beside it.
Two steps failed: [a test of a bad release](../reviews/changed-tests/bad-release-at-a-snapshot.md), and [one scenario on one seed](../bugs/consensus/H15-every-copy-is-lost.md).

| Step | Seconds | CPU seconds |
|---|--:|--:|
| The test build; the release build | 181; 407 | 3,141; 1,802 |
| The Rust tests on real time; the cases | 295; 219 | 2,526; 1,160 |
| The simulator's own tests | 124 | 2,030 |
| The scenarios on 20 seeds | 1,051 | 9,207 |
| The overloads | 706 | 7,795 |
| The fault seeds | 281 | 4,203 |

The simulator alone takes 12 minutes of all 32 cores, and the real-time steps 3.5 more. So a warm run cannot reach 15 minutes without a cheaper simulator.

An earlier run shared the machine with several builds, at load averages of 100 to 430. There an attack test and the outside check's flood gave up, and the simulator made little progress.

With everything built, `.ci/quick` took 29 s.

## Since then

Signatures, clearing, changing voters and the packages each added tests, and **both targets are now missed**. A cold run at `14e4468f` took 31 min 22 s, against a target of 25. A run at `7381e5a5`, with the dependencies built, took 26 min 33 s, against 15.
The steps for packages and generated clients have since added about 750 s of CPU time.

Processor time binds. At `61f4444f` the scenarios' twenty seeds took 13,400 s of it and the overloads 6,200, and 25 minutes of 32 cores are 48,000 s.
We profiled 100 fault seeds again, in search of a cheaper simulator, and found nothing large. BLAKE3 takes 9%, allocation 9% and copying 5%, and no other function takes 3%. We dropped no seed.

## Release 0.4.0

The targets became 22 minutes for `.ci/run`, 15 for a gate without the three sweeps, and half the time of a cold release build.

| Change | What it gains |
|---|---|
| The server is three crates, and those in which no payment settles have 16 code generation units | A cold release build took [209 s against 384](../measurements/fixes-and-the-lean-benchmark.md). |
| Old releases are built without LTO | Not timed. They are cached after the first run. |
| Cases about retention fill a table of 1,024 ids, and no longer wait 70 s for it to forget | With the slowest first, 694 cases took 399 s on a crowded machine. |
| Each scenario and seed is a job | It can fill more than 20 cores. Not timed by itself. |
| Each case states its own verdict | No file that every change edits. |

**Both times are still missed.** The simulator needs about 30,000 s of CPU time and the rest about 14,000, which is 23 minutes of 32 cores. The steps with limits in real time reserve about 32,000 core-seconds, which is 16 minutes after the builds.
In a fresh clone those steps ended after 20 minutes. No whole run was timed alone. The outside checks use about two of their eight cores, so the gate could gain most there. That was not tried, since starved cores are behind every test that fails now and then.

We tried a better compiled simulator. These are CPU seconds, in two rounds on a busy machine:

| Profile | Five overloads | 200 fault seeds |
|---|---|---|
| The tests' | 41.8, 51.8 | 75.7, 90.1 |
| Release, with thin LTO | 40.4, 50.8 | 70.1, 80.3 |
| Fat LTO, for this processor | 37.1, 47.8 | 69.2, 75.7 |

The best saves a tenth, and its own build costs 900 s of CPU time and over five minutes, during which no seed runs. It was not taken.

# Checking the protocol exhaustively

**Status:** current.

**Summary:** A small model in stateright, in which each bug must be found within the bounds that the protocol passes.

**The problem.** Many thousands of seeds had passed a recovery protocol that [lost a transfer](recovery.md), and a planted bug that copies the
longest log. The simulator finds only what its schedules reach, and the schedules that matter here take twenty or thirty steps in
one order.

**Options.**

| | |
|---|---|
| The real `Replica` under a model checker | Its timers, queues and raft-rs make nearly every state distinct. Not built. |
| Quint or TLA+ | The better notation, but a second toolchain in CI, which needs a JVM to be exhaustive. Not built. |
| **A small model in stateright** | It runs under `cargo test`, and whoever changes the protocol can read it. |

**The model** is [`crates/modelcheck`](../../crates/modelcheck/src/lib.rs), whose first page says what it leaves out. It has elections, appends,
signatures, pulls, boot markers, barriers, recovery rounds, generations and vouches, under restarts, reboots, and empty, old and moved disks.
It checks that certified blocks form one chain, that a leader holds them, that a term has one leader, and that no boot marker that was
left behind is believed.

A model can pass because its bounds are too tight for anything to go wrong. So the tests put each bug back, and demand that it is found
within the very bounds in which the protocol holds. They take about three minutes of CPU together.

| Replicas | Terms | Blocks | Faults | States | Found when put back |
|---|---|---|---|---|---|
| 3 | 4 | 2 | none | 119,007 | signing blocks of earlier terms (Figure 8) |
| 3 | 2 | 2 | a move and a return | 138,196 | believing a boot marker alone; announcing a generation to too few |
| 3 | 4 | 2 | a wipe | 2,161,317 | copying the longest log |
| 3 | 3 | 1 | two wipes, of any disks | 306,865 | a recovery round on a majority of empty disks |
| 3 | 2 | 1 | any two, and vouches | 1,390,382 | |
| 5 | 1 | 1 | two replicas move and return | 152,946 | counting the heartbeat of a replaced generation |
| 5 | 1 | 2 | three moves or wipes | 2,153,864 | the same, by a peer that acknowledges and then forgets |

**Further, by hand.** None of these found a violation. Times are for eight threads of a very busy machine, and counts vary a little from
run to run, since the symmetry reduction does not break every tie.

```sh
cargo run --release --example explore -- --terms 3 --blocks 2 --faults move,reboot,restore --faults-max 2
```

| Replicas | Terms | Blocks | Faults | States | Seconds |
|---|---|---|---|---|---|
| 3 | 3 | 2 | any one, and vouches | 2,235,209 | 4 |
| 3 | 3 | 2 | two moves, reboots or old disks | 31,198,229 | 76 |
| 3 | 2 | 1 | any three, and vouches | 24,981,860 | 269 |
| 3 | 1 | 2 | any four, and vouches; two disks go back in turn | 3,890,607 | 19 |
| 3 | 2 | 1 | four moves; two disks go back in turn | 3,172,797 | 9 |
| 5 | 3 | 2 | none | 6,996,282 | 22 |
| 5 | 2 | 1 | a wipe | 1,589,990 | 11 |
| 5 | 1 | 2 | two replicas move and return | 5,388,992 | 29 |
| 5 | 2 | 1 | two moves, of one replica or two | 40,245,304 | 246 |
| 5 | 2 | 2 | a move and a return | 48,717,296 | 284 |

On five replicas we did not get as far as four terms, which Figure 8 and the longest log need, nor to a restart of all five.

**What made five replicas possible.** At first not even one term and one block ended within a minute. A recovery round that had no term
left to raise still wandered through every subset of its answers, and a single election multiplied everything by its own dead ends.
Without those two it takes under two seconds. The fourth property matters as much: it fails as soon as the old disk is believed, with no
need for the second election that would show the harm.

**What it found.** No fault in the protocol as built. It confirmed the two races that we had feared, the longer in 29 steps, and showed
that the guarantee's wording was too generous: the count of lost disks may start afresh only once all replicas are trusted *and in
touch*. Drop the comparison of generations from `faults::steps` to see that trace.

**Extending it.** Any trusted replica may stand at any time, so a successor that skips the pre-vote is covered already. [Votes that are given early](succession.md) have a step of their own, under `early_votes`.

## Running the real rules

An audit planted the model's own `StaleHeartbeat` in the replica, and no test failed. The model had proved things about a copy.

| Option | |
|---|---|
| Check the simulator's traces against the model | It finds a difference only on schedules that the simulator reaches, and those that matter are the ones that it does not. |
| Keep the copy, and test that both give the same output for every small input | Two implementations to maintain, and a third thing that maps one to the other. |
| **Make the rules a pure value, and let the model call them** | The replica's `recovery/protocol.rs` has no timers, messages or disk, and can be hashed. |

The model's five bugs of recovery are now patches to that file, and CI demands that the checker finds each (`check/planted/run --model`). The counts of states above
are from before this change. Elections and signing are still a copy, since raft-rs cannot be hashed; their one bug, `older-term`, is caught by the simulator when it is planted.
What the pure rules leave to their caller, such as syncing a generation before it is announced, has direct tests in `recovery/tests`.

## A candidate that copies a log

Under `copying`, a replica may [stand for a better log](../bugs/consensus/H4-no-leader-with-one-link-down.md) than its own: any that a replica has ever had, since it fetches the blocks beforehand. It may crash after
writing any part of it. A fifth property says that a block which it replaces can become final only in a later term. The tests put in three mistakes, and each is found
with three replicas, four terms and two blocks: copying before the votes, copying another log than the one voted for, and leading before the copy is whole.

None of these found a violation. Five replicas with two blocks needed more than the 9 GB that the run was given.

| Replicas | Terms | Blocks | Faults | States |
|---|---|---|---|---|
| 3 | 5 | 2 | none | 3,575,421 |
| 3 | 4 | 3 | none | 2,818,711 |
| 3 | 3 | 2 | any one, and vouches | 4,764,688 |
| 3 | 4 | 2 | a wipe | 6,076,121 |
| 3 | 4 | 2 | an old disk | 14,722,396 |
| 3 | 3 | 2 | a wipe, with early votes | 1,663,565 |
| 5 | 3 | 1 | none | 1,605,414 |

# The roster, and changing the voters

**Status:** current.

**Summary:** The voters and their keys change in one step, by closing an epoch, with no restart. In the timed simulator a change stalls 60,000 payments a second for 113 to 203 ms, also with three of seven dead.

## The problem

The voters and their keys were fixed when a cluster was founded. Replacing one, or rotating a key, took a backup and a restore.
The targets for a change were a stall of 250 ms at 60,000 payments a second, and 350 ms with three of seven dead.
This page is about the protocol. [The guide](../../docs/roster.md) says how to use it, and [another page](following-handovers.md) how the clients and tools follow.

## The roster

| Part | Decision | Why |
|---|---|---|
| `Roster`, `ReplicaSet`, `ReplicaMap` | Ids are stable and below 32, and need not be dense. | A set is one word, and a link outlives a change. The simulator's trace hash over 60 seeds and 3,066,715 steps was `daa493f83bf3a926` before and after. |
| `Globals.roster` | It holds the epoch and the roster's hash. The roster itself is a table of one row. | Each block then hashes a few more bytes, however many replicas there are. |
| `Admin::SetRoster` | It names the hash of the roster that it replaces, and needs the approvals of any other order. | Of two that race, one is refused. The proposal's separate roster key would have been a second mechanism. |
| The first epoch | The ledger lists only the [observers](observers.md). The founding voters stay in the profile. | `restore` and `migrate` give one state to other voters, and need no change. |
| `Claim.epoch` | In the first epoch the bytes and the signed message are those of 0.1.0. A later epoch is encoded behind a term that cannot occur, and ends the signed message. | Old receipts verify, and old histories are read. |
| `ReplicaKey` | It is decompressed only when used. | The first version did so while decoding, so any member could have made every replica decompress about 12,000 keys a batch. |

## How the voters change

| Option | Verdict |
|---|---|
| One server at a time | No. Replacing three takes six changes through even sizes, and the argument for generations assumes 2f + 1 fixed replicas. |
| Joint consensus | No. Certificates, ballots, roll calls, reads and clocks would each count two sets, which can be rolled back. |
| MongoDB's protocol without a log | No. Receipts need a certified link from keys to heights. |
| **Close the epoch**, as Stoppable Paxos, Aptos and Sui do | **Yes.** Any change is one step, and every quorum is of one fixed set. By arithmetic on `wan7.csv` it stalls for 115 to 163 ms. |

1. **Prepare.** Newcomers join as observers. To rotate a key, a voter loads both.
2. **Name.** Into a block that may close the epoch, the leader writes the replicas that are ready, each with its keys, incarnation and *tenure*. A tenure is a random number, stamped into the log, which only a valid boot marker carries across a restart.
3. **Close.** `SetRoster` settles only if every new voter and key is named (else `VoterNotReady`), and a majority of the next voters (else `NoReadyMajority`). Blocks above this *closing block* are ordered, but never executed.
4. **Certify.** The old voters certify through the closing block. One that has inherited it, and has synced a block of its present term above it, gives a *closing vote*: it signs that term with the closing header. Roster, header and certificate form the *handover*.
5. **Enter.** A replica syncs the handover. Once final through the closing block, it writes one record. That drops the later blocks, and sets its term and all generations to the epoch's first term, which is 2^16 above the closing block's.
6. **Elect.** Each trusted voter sends its ballot to the first live successor, and resends its batches.
7. **Release.** Removed voters sign nothing more, and go on as observers.

Trust never crosses an epoch. Only the named incarnation enters as trusted. One with the named tenure must be confirmed, and any other counts as rebooted or lost.
A replica that has slept learns the handovers from any peer, catches up as an observer, and enters each epoch in turn.

### Where the code departs from the design

| The design | The code | Why |
|---|---|---|
| The order lists the voters that are excused. | A voter that stays with its key may be absent. | The ledger still demands a ready majority, and the order keeps its form. |
| A newcomer's disk stops counting as lost when it enters. | It does once the observer has been current, which comes before it is ready. | An observer has promised nothing, and entry needs no special case. |
| A replica halts if an old epoch's term reaches the next one's first. | It keeps the higher term. | After `recover`, terms are higher by design. |

No signature covers who is named, outside the closing block itself. A replica believes it only from a voter, and otherwise enters as not named.

## The stall

The timed simulator, seven regions of `wan7.csv`, measured costs and 60,000 payments a second. Every key is rotated each time.
The figure is the longest gap between answers at any gateway that stays. `crates/sim/tests/scenarios/epochs.rs` holds these runs.

| Change | Stall, ms |
|---|--:|
| Seven to the same seven | 123 |
| Five to seven | 113 |
| Seven to five, without the leader | 123 |
| Two of five replaced | 149 |
| Three of seven dead, in four patterns. The dead stay on the roster. | 121, 121, 172, 180 |
| Three to seven | 203 |
| Two of three replaced | 148 |

With a majority of newcomers the stall was first 1.3 s. The guess was that pulls were dropped while the handover was being synced, but to hold them gained nothing by itself.
The voters also dropped the pulls of newcomers that they had not yet challenged.

## What the simulator found

`kestrel-lab sim --hardship epochs` has an operator who sends rival rosters and rotates keys, and aims faults at each closing block and each handover.
Three seeds in ten add long pauses, a lost majority or restored memory. The oracles count votes by epoch.

| Found | Now |
|---|---|
| A voter's first ballot was recorded wrongly, and a closing certificate did not make its block final. 45 of the first 100 seeds failed. | Both are fixed. |
| Missing rules below a closing block stalled the cluster, and a released voter took itself for left out. | Both are fixed. |
| A machine that was restored with its memory entered an epoch twice. | Handovers carry the [evidence](restored-memory.md) that heartbeats do. |
| The new voters knew nothing of each other's clocks. | An observer's surveys carry its clock. |
| A second `recover` voided a handover that was final, in one seed of 2,000. | The handover is kept. That seed has since shifted, and `a_second_recovery_keeps_a_handover_that_the_first_made_final` holds the case. |

[The model](../../experiments/epochs/README.md) checks the rules within small bounds, without keys, receipts and `recover`. Its 15 errors are also [planted in the real code](../../check/planted/README.md#epochs).

### The planted `keep-survey`

Its stale read takes a race that few runs meet, so the oracle checks the cause: no voter becomes more current after a handover, until a majority is trusted in the new epoch. The bug fails 43 of 120 seeds.
A first version demanded that of observers too, and failed 49 of 1,200 seeds without the bug. We rebuilt it and ran it after every step, and it objected in 88 of 1,200 seeds.
Each time an observer had taken an old voter's word for a moment before the closing block was final anywhere, which is right. In the same runs, no claim to be current missed a block that was final at that moment.

## Not covered

- The simulator's voters are subsets of the ids 0 to 6, and the founders' ids are dense. Only the ledger's tests use ids up to 31.
- The real client does not run in these seeds.
- A timeline has room for about 4,000 epochs. After that the leader names nobody, so a change is refused.

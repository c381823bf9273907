# The roster, and the plan for changing the voters

**Status:** current.

**Summary:** One `Roster` names the replicas, the ledger commits to it, and every certificate names its epoch. The voters cannot be changed yet. They will be changed by closing an epoch, which a model has checked, and this page lists what remains to build.

## The problem

The voters and their keys are fixed when a cluster is founded. Replacing one, or rotating a key, takes a backup and a restore. About 200 lines in 61 files took the replicas to be `0..n`.
A header's form cannot change in a live upgrade, so whatever a later change of voters needs from it had to go in with this change of format.

## What is built

| Part | Decision | Why |
|---|---|---|
| `Roster`, `ReplicaSet`, `ReplicaMap` | Ids are stable and below 32, and need not be dense. | A set is one word, and a link outlives a change. The simulator's trace hash over 60 seeds and 3,066,715 steps was `daa493f83bf3a926` before and after. |
| `Globals.roster` | It holds the epoch and the roster's hash. The roster itself is a table of one row. | Each block then hashes a few more bytes, however many replicas there are. |
| `Admin::SetRoster` | It names the hash of the roster that it replaces, and needs the approvals of any other order. | Of two that race, one is refused. The proposal's separate roster key would have been a second mechanism. |
| The first epoch | The ledger lists only the [observers](observers.md). The founding voters stay in the profile. | `restore` and `migrate` give one state to other voters, and need no change. |
| `Claim.epoch` | In the first epoch the bytes and the signed message are those of 0.1.0. A later epoch is encoded behind a term that cannot occur, and ends the signed message. | Old receipts verify, and old histories are read. |
| `ReplicaKey` | It is decompressed only when used. | The first version did so while decoding, so any member could have made every replica decompress about 12,000 keys a batch. |

The ledger refuses a roster of another epoch or with a voter, and every verifier refuses a proof with a header of another epoch.

## How the voters will change

| Option | Verdict |
|---|---|
| One server at a time | No. Replacing three takes six changes through even sizes, and the argument for generations assumes 2f + 1 fixed replicas. |
| Joint consensus | No. Certificates, ballots, roll calls, reads and clocks would each count two sets, which can be rolled back. |
| MongoDB's protocol without a log | No. Receipts need a certified link from keys to heights. |
| **Close the epoch**, as Stoppable Paxos, Aptos and Sui do | **Yes.** Any change is one step, and every quorum is of one fixed set. By arithmetic on `wan7.csv` it stalls for 115 to 163 ms. That is not measured. |

1. **Prepare.** Newcomers join as observers. To rotate a key, a voter loads both.
2. **Name.** Into any block with an operator's batch, the leader writes the replicas that are ready, each with its keys, incarnation and *tenure*. A tenure is a random number, stamped into the log, which only a valid boot marker carries across a restart.
3. **Close.** `SetRoster` settles only if every next voter is named. A minority may be excused, but no new key. Blocks above this *closing block* are ordered, but never executed.
4. **Certify.** The old voters certify through the closing block. One that has inherited it, and has synced a block of its present term above it, gives a *closing vote*: it signs that term with the closing header. Roster, header and certificate form the *handover*.
5. **Enter.** Once final through the closing block, a replica writes one record. That drops the later blocks, and sets its term and all generations to the epoch's first term, which is 2^16 above the closing block's or its timeline's first.
6. **Elect.** Each trusted voter sends its ballot to the first live successor, and resends its batches.
7. **Release.** Removed voters sign nothing more, and go on as observers.

Trust never crosses an epoch. Only the named incarnation enters as trusted. One with the named tenure must be confirmed, and any other counts as rebooted or lost.
[The model](../../experiments/epochs/README.md) checks these rules within small bounds, and CI checks that it finds each planted error. Both take 45 core-seconds in all. It leaves out keys, receipts and `recover`.

## What remains

In this order. Each step can land by itself, since nothing closes an epoch before the last. The sizes are guesses.

| Step | Work | Done when | Lines |
|--:|---|---|--:|
| 1 | Index by place in the roster, not by id: `Generations`, `Clocks`, `Support`, `RecoveryOrder.incarnations`, the round trips in `placement`, `Status.gateways` and `serving_set`, the reports of `diagnosis`, and the API's `without`. Give ids to `Config::{peers, public_keys}`, `Profile.replicas` and the clients' routes. | The simulator and the lab run voters 2, 9 and 31, and dense ids keep their trace hash. | 600 |
| 2 | Add `Handover`. `ClusterKeys`, `proof.py` and the outside check's `proofs.py` pick keys by epoch, and bound each epoch's heights. Handovers are kept for ever, and travel in snapshots, backups and profiles. | An old key at a new height, and a new header under an old descendant, are refused. | 900 |
| 3 | Put tenures in the boot marker and the log, and the ready replicas in a block's body. New rules let `SetRoster` close an epoch; the first roster with voters lists them all. Execution stops there, as for `missing_rules`. | The ledger agrees with its model, also when a closing block is rolled back. | 700 |
| 4 | Add closing votes to `Certifier`, the epoch to `Route`, the record of entry, and the change between `Mode::Observing` and voting. Rebuild `Peers`, `MemoryCheck`, `Recency`, `Spreader` and `Assembler` on entry. `Mark::judge` and `is_bootstrapped` must survive the new generations. | The simulator's oracles count by epoch, and it finds each of the model's planted errors. | 2,200 |
| 5 | The server opens and closes transport links as the roster changes, and hands out handovers before authentication. The clients fetch and store them. | Under load, a cluster goes 3, 5, 7, 5, 3, replaces three dead voters, and rotates every key. | 1,200 |
| 6 | `recover` works in the newest epoch that any disk proves, and reads observers' disks too. `audit` and `restore` cross epochs. Add `kestrel roster`. | They pass before, at and after a closing block. | 900 |

Headers and certificates need no new form for this. Step 3 adds a record to the log and a field to the body, which a new version of the rules must gate.

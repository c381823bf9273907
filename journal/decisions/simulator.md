# The simulator

**Status:** current.

**Summary:** Our own event queue, with the truth taken from the signers, and planted bugs to show its strength.

**The problem.** The protocol's rules for coming back had been searched in a model, but the model had no raft-rs, no
snapshots, no reads, no disk formats and no liveness. The bugs that matter need several faults within a few
milliseconds, and real processes neither aim that well nor give the same run twice.

**What runs.** `crates/sim` boots the production `Node` (replica, log, execution, archive and snapshot workers, ledger) on
`SimDisk`, and plays the part of the server. Each thread becomes a *lane* with a queue and a pace. Threads, sockets, TLS and
the API are left out; [chaos](chaos.md) has those. A seed is about 9 simulated seconds, 180 blocks and 43,000 steps, and costs
0.08 CPU-seconds (measured on a machine that was shared). `kestrel-lab sim --from S --seeds 1 --trace` tells one in full.

## Decisions

**Our own event queue.** turmoil and madsim simulate Tokio, and nothing under test uses it. The queue is 40 lines.

**The truth comes from the signers.** Comparing replicas with each other finds a fork only after two of them have
finalised it, and cannot say whether an answer was premature. Instead the simulator owns each replica's `Signer`. It sees
every signature as it is made, so it knows when a block is final before any replica does, and it executes that block again
on a ledger that never speculates. Any finalisation, answer or read is then held against that chain at once. The reference
is the production ledger, so a wrong *rule* would pass; the ledger's tests against their own model cover that, and the
simulator only adds up the balances by itself.

**Durability is checked in bytes.** A shadow copy of the log would believe the log worker when it said "synced". At each
signature the simulator searches the disk's synced bytes for the encoded block and header. It needs no knowledge of the
format, and the search runs backwards, so it ends within the last write.

**A swarm, plus plots.** Each seed enables a random few of 25 kinds of mischief and shrinks a random few bounds; three in ten
keep the production timers and bounds. That did not reach a rollback of 30 blocks even once in the first 200 seeds: a cut-off
leader steps down within 400 ms, and some shrunken bound nearly always stopped it sooner. With the production bounds in
some seeds it was 149 times in 2,000, but still never in one run of 200; with the plot in two seeds of five it is about 25
times in any 200. Figure 8 is scripted too, election by election, and happens about 28 times in 200 seeds.

**Calls take no time.** A read can then follow an acknowledgement at another gateway faster than any message, which is
the race that breaks Raft's read index.

**Stand-in signatures.** They bind the same fields as ed25519 and cost nothing; ed25519 takes 47 µs to verify, against
2 µs for a whole step. About one seed in a hundred uses the real thing.

**The limit on lost disks is kept honestly.** A disk counts from when it is wiped, restored or damaged until all replicas
are trusted and have their whole history at once. One with a flipped bit counts until it is wiped, since the damage may
show at any later start. The operator vouches only for a disk that is intact, or that the replica knows is not.

## What demanding progress took

After the storm a random majority is healed and every other fault is frozen as it stands, with the load still on. Most of
[the bugs](../bugs/early.md) are stalls, and the worst of those need just this: a bare majority, or a leader with half its
links. Then all is healed, and every replica must come back whole.

Our first demand was wrong, and so were its first mends.

| Demand | Why it failed a cluster that was right | The first mend |
|---|---|---|
| Everything within 30 s | some scenarios move history 256 bytes at a time | never 15 s without gaining ground |
| Every read is served | 64-byte blocks in a window of four carry 16 parcels a second: overload for good | a scenario shrinks blocks or the window, not both |
| Every gap in the history is filled | retention had taken the blocks from every peer | every gap that some replica can fill, where there is retention |
| Ground is counted from the healing | a replica that diverged in the storm dies later, and starts from nothing | it is counted afresh, up to the height at which it starts again |
| Clients retry at random | one could miss, for 15 s, the only gateway that reached the leader | they try each in turn |

A second engineer found these mends looser than they had to be, and put back the 30 s deadline and the cramped scenarios:
see [changed tests](../reviews/changed-tests/README.md).

## How strong it is

[Planted bugs](../../check/planted/README.md) measure that. All seven of the obvious ones were caught at once, and also
by their outcomes alone. Of twelve smaller ones, six were missed at first, and each miss taught something:

| Missed | Because | Added |
|---|---|---|
| a stale result | a worker always saw the rollback before it reported | a stalled worker resumes with the jobs that it had in hand |
| a message for an earlier life | late messages were seconds late at most, and came at random moments | *ghosts*: old answers are delivered again just as a new question is put |
| a roll call that raises no term | harm needs two lost disks and a block in flight | the fence is checked directly |
| a snapshot that drops the tail | replicas fetched snapshots only when far behind | some scenarios fetch at the slightest lag |
| a message from an earlier life | what does harm is an old *pulse*: its clock is ahead, so all of the new life's look stale, but only for as long as the old life had lasted, a few seconds here | each life's monotonic clock starts anywhere in a day |
| a barrier that leaves a ballot to give | no schedule can turn it into harm: see below | the rule is checked directly |

The fifth took longest, because we looked for a forgotten promise, and the barrier and the roll call fence those twice over. The
guard is there for liveness, and the simulator's lives were too short to show it.

The sixth we believe harmless. A replica that returns by a barrier holds a block of the barrier's term, and so refuses every
candidate of that term, whose log is older. A candidate of a later term that it backed in its old life lacks the barrier, which a
majority of the others signed before they left that term, and so cannot win. The guard stays, and what the simulator checks is only
that it is there.

It cannot see data races or anything about real time and memory: a lane runs atomically, and messages
have no size. That is why it missed the retry livelock that chaos found, whose cause was CPU time.

## Harder seeds

An audit found stalls and losses that no seed could show, since the simulator healed every link of the majority, never paused for long and dropped no message
for its size. `kestrel-lab sim --hardship NAME` now adds one such fault to the ordinary seed of the same number. Ordinary seeds are unchanged, and
`crates/sim/tests/hard_seeds.rs` runs the first 120 seeds of each family. With each of these four fixes undone, all of the first 120 ordinary seeds pass.

| Family | What it adds | Bug put back | Seeds that fail, of 120 |
|---|---|---|---|
| `star` | Links within the healed majority stay cut, but for those of one replica | [H4](../bugs/consensus/H4-no-leader-with-one-link-down.md) | 7 |
| `long-pause` | Processes stand still for 5 to 90 s in the middle of a block | [H2](../bugs/consensus/H2-no-block-after-a-pause.md) | 2 |
| `lost-majority` | A majority of the disks is emptied, and the operator runs `recover` | | |
| `size-limit` | The leader's site drops large messages for good | [H1](../bugs/consensus/H1-leader-behind-a-black-hole.md) | 12 |
| `failed-syncs` | One worker's syncs fail and leave their pages clean, and the power fails later | [L2](../bugs/storage/L2-failed-sync.md) | 24 |
| `fast-clock` | One raw monotonic clock runs up to three times as fast, or gains in steps, and the leader is killed | | |
| `hostile-bytes` | References and keys hold frames of the store, and the power fails often | [L1](../bugs/security/L1-planted-block.md) | 29 |
| `restored-memory` | A machine is restored from a snapshot, with its memory and its clocks | [each of the checks](restored-memory.md) | |

The frames that members plant hold no block, so they show L1 as a start that is refused, and not as a theft. In `lost-majority` one disk that holds all
that is final is spared, and the command's side of `recover` is a copy of its plan.

## A hundred thousand seeds

`kestrel-lab sim --from 1000000 --seeds 100000` first failed three: one real stall, and two in which the check was wrong (see
[bugs](../bugs/early.md) and [changed tests](../reviews/changed-tests/README.md)). On `f48e7ba` none fails, with 49.5 million answers and 7.3 million reads checked.
On `782249d`, with the clocks that start anywhere and the fair lanes, none of the 12,000 from 5,000,000 fails.
On `5578263`, none of the 100,000 from 9,000,000 fails, with 47.9 million answers and 7.4 million reads checked, and each of the seven planted bugs
is caught within 200 seeds.

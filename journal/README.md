# The journal

The journal says why Kestrel is as it is: the problems, the options with their numbers, what was chosen, and the guesses that were wrong.
A page is true of the day it was written, often on a busy machine, and keeps the names of that day. Only its status is kept up to date.
[Performance](../docs/performance.md) has the current figures, and the options that lost are in [`experiments/`](../experiments).
"The design" and "the trials" are the plan and the throwaway prototypes that came before the first commit.

## Twelve decisions to read first

| Decision | What was chosen |
|---|---|
| [A leader or none](decisions/leaderless.md) | A leader, with votes sent to all. Having none would gain 9 ms at one site, and stall on the loss of any replica. |
| [The core and its workers](decisions/core-and-workers.md) | A pure state machine and workers with first-in, first-out queues, so that the simulator runs production's code. |
| [Elections](decisions/succession.md) | Pre-votes and votes are sent unasked, so a failover takes two hops. Votes that can be taken back were faster, and lost. |
| [Flow control](decisions/flow-control.md) | One admission rate at the leader, a fair queue in front of the pipeline, and credit for each member. |
| [Packet loss](decisions/packet-loss.md) | While packets are being lost, messages also go as redundant QUIC datagrams. TCP repairs the rest. |
| [The executor](decisions/streaming-executor.md) | One thread applies the rules in order, while others decode the next block and hash the last. |
| [The state digest](decisions/state-digest.md) | Dense tables under Merkle trees with derived blinds, changed in place and undone from records. |
| [The history](decisions/long-history.md) | Append-only segments under a tree of skip indexes. A backup starts where the last one ended. |
| [Trusting a disk](decisions/recovery.md) | Peers remember where each replica last recovered, and a restart asks three of them. |
| [Timelines](decisions/timelines.md) | Each recovery from a lost majority has its own range of terms, so every block shows whether it belongs. |
| [Sequence numbers](decisions/who-numbers.md) | Only somebody who remembers every number that was given out may choose the next. The ledger never offers one. |
| [The simulator](decisions/simulator.md) | A deterministic event queue, with the truth taken from the signers, and planted bugs to show its strength. |

## Everything else

| | |
|---|---|
| [Decisions](decisions/README.md) | every decision, and whether it is current |
| [Measurements](measurements/README.md) | past runs, each with its commit and machine |
| [Reviews](reviews/README.md) | what reviews of the changes found, and the [tests that were changed](reviews/changed-tests/README.md) |
| [Bugs](bugs/README.md) | each bug's symptom, cause, fix and test |

## Adding a page

Start with a `# Title`, and follow it with these paragraphs:

| File | `**Status:** ...` | `**Summary:** ...` |
|---|---|---|
| `decisions/TOPIC.md` | `current.`, or `replaced by` or `partly replaced by` and a link | what was chosen, in a sentence or two |
| `measurements/TOPIC.md` | | what was measured |
| `reviews/TOPIC.md`, `reviews/changed-tests/TOPIC.md` | | optional |
| `bugs/AREA/TOPIC.md` | `open.`, `partly fixed.`, `stated limit.` or `fixed.`, and any further sentences | |

`check/docs` checks these lines and every link. `check/docs --write` generates the indexes from them.

# Blind spots of the simulator and of chaos

**Status:** current.

**Summary:** Oracles for time, feeds, receipts and retention; power cuts that lose names.

**The problem.** An audit planted 22 safety bugs by hand, and 12 passed every Rust test, 2,000 seeds and chaos. Clocks only ever went ahead, nobody
sent a false signature, nothing looked at holds, feeds or receipts, and a power cut on real processes never lost a name. Two checks could not fail in some
runs.

## What the simulator now checks

| | Against what | The choice that mattered |
|---|---|---|
| Holds | the true time at which each block was cut | The limits are those of [the promise](../../docs/guarantees.md), not of the code. The late one applies once a process has been in touch with a majority of right clocks, or with a peer that had. Checking it only in calm weather would have been simpler, and would have left out three replicas down. |
| Feeds | entries derived afresh from the chain | Each member keeps one cursor and goes on at whichever replica it reads next, so a gap or a repeat between two replicas shows. |
| Receipts | the chain, and the cluster's keys | Each is also tried with another outcome, so a `verify` that accepts everything fails. |
| `too old` | the answering replica's own floor | That alone would trust the floor. So each rise of it is checked too: by the block's age, or by a bound on the history's size. |
| Sync before signing | what was durable just before each damage | Only damage under the present process excuses anything, and only for bytes that had been synced. |
| Signatures | forged votes and certificates | A vote is delivered again in every replica's name, and certificates come with one true signature. |

None of these found a new bug in the system: 30,000 seeds from 2,000 passed, with 324,000 expiries, 1.9 million pages of feeds and 1.1 million receipts.

## Names on real disks

| A power cut that loses names, by | |
|---|---|
| Intercepting each `open`, `mkdir`, `rename`, `link` and `unlink`, with an undo log | Any subset could be lost, but one call that is missed blinds it silently. |
| **Linking a directory's files aside at each of its syncs** | It needs to see only `fsync`. A directory keeps all its changes or none; subsets are the simulator's. |

Only the second was built. It runs any command, and showed at once that `init` did not sync the parents of the directory that it made. Chaos seldom
loses a name (one in seven cuts), because the system syncs them promptly, so tests of single commands do most of this work.

## Thirty-one more bugs

We planted these beside the audit's, all in one build with a switch in the environment. Each met 200 seeds, the unit tests, and those tests on real processes that
cover its area.

| Caught by | Bugs |
|---|---|
| The simulator, 12 | certificates unchecked; a repeated signer; holds counted from the block's time; no margin for the leader's lead; peers' bounds ignored; a heartbeat's age ignored; a file replaced without a sync; a snapshot without one; the log compacted before the history is synced; a gap answered `too old`; retention at half its age; a feed that skips its cursor |
| Another test, 13 | blocks cut before the clock is set; descendants that are no chain; no sync of files, of the data directory, or of a backup's blocks; a snapshot without proof; backfill unchecked; a loss forgotten; a peer under another's name; no lock on the directory; a minimum height not awaited, or from the future; a balance proof not verified |
| **Nothing, 6** | no allowance for drift; `init` does not sync its files; a boot does not sync the history; the client takes a true receipt of another request, or a true proof of another balance; its session forgets what it read |

Each of the six now has a test, and a patch in [`check/planted/missed`](../../check/planted/missed). Two of the simulator's twelve, the peers' bounds and the
heartbeat's age, failed only one seed in 200.

**A wrong guess.** Our first patch for a stale backup passed its new test. The test was sound, and the patch was no bug: a session that has seen nothing
reads linearizably. A planted bug counts only once it has been seen to fail.

# A review of the last repairs

A reviewer who had not written them attacked the repairs that followed the reviews of the link windows, the election, the ledger and the store.
Nothing was found that loses data or gives a wrong answer, and no repair should be undone. Nothing here was run on real processes.

## Findings

| | What happens | Cause | Test |
|---|---|---|---|
| M1 | A replica has moved, and its old host has started it too. The new process may never be believed, so that replica does not serve. In the harness, whose timers do not drift, this happened at 19 of 36 phases of the heartbeats. | A peer challenges only the first stranger that speaks after its own heartbeat. Since the repair of Q1, the new process no longer answers a challenge that was meant for the other. | `a_process_that_nobody_dials_does_not_keep_its_twin_from_being_believed` |
| M2 | A copy of the timeline that is lost is not written again while the other is sound. So the three losses of [Y7](bug-Y7-disk-that-loses-its-timeline.md) need not come together. | `Log::open_scanned` compares only the first sound copy with the log. | `a_start_writes_a_lost_copy_of_the_timeline_again` |

Both tests were added as expected failures.

## What held

- **Two processes of one replica take different generations (Z1).** In 3,000 random schedules, the peers switched between two processes during their recovery rounds, and messages came late or went to the wrong one.
  Both took a generation in 2,063, and never the same. With the repair switched off, they took the same in 432 of 2,996.
- **Link rates.** In the timed simulation, the ledger carried its peak within two seconds of four patterns of pauses, of the followers alone or of all replicas.
- **A gateway's stalls.** A gateway that had been cut off from an earlier leader still unseated a later one that heard no large message, after the usual 22 s.
- **By reading only:** a piece of a log waits for room only until a repeated mark is acknowledged, in any mode. The top of the proofs' tree goes with its block through undo and finalize, is made anew by a restore,
  and does not depend on what refounding changes. Nothing was found in the wait for an election, the peer port's timeout, the bad sectors at a start, or the check of another build.
- **A snapshot on loan ([Q5](bug-Q5-snapshot-chase.md)), by reading only.** It cannot hold off retention for ever by itself. Only a request renews a loan, a survey renews only the newest snapshot, a fetch and a backup
  each end, and the replica's tick ends a loan in any mode. A holder of the operator's key who kept asking for one snapshot could hold retention off.

## A cost

On links that stay full and whose rate is not configured, elections go on. At 20 Mbit/s the term rose by 19 in a minute, and by 9 without the quick growth of a measured rate.
At 10 Mbit/s it rose by 16 and 13 under one load, and by 9 and 10 under a lighter one. More transfers were answered with the quick growth in all three. Each figure is from one seed of the timed simulation.

## Repairs

A replica now challenges each process that differs from the last one that it challenged (M1), and a start writes both copies of the timeline again if either is lost (M2). Both tests pass.

# A review of the last repairs

A reviewer who had not written them attacked the repairs that followed the reviews of the link windows, the election, the ledger and the store.
Nothing was found that loses data or gives a wrong answer, and no repair should be undone. Nothing here was run on real processes.

## Findings

- [M1: A replica that had moved was never believed while its old process ran](../bugs/recovery/M1-twin-is-never-believed.md)
- [M2: A lost copy of the timeline was not written again](../bugs/recovery/M2-lost-copy-of-the-timeline.md)

## What held

- **Two processes of one replica take different generations (Z1).** In 3,000 random schedules, the peers switched between two processes during their recovery rounds, and messages came late or went to the wrong one.
  Both took a generation in 2,063, and never the same. With the repair switched off, they took the same in 432 of 2,996.
- **Link rates.** In the timed simulation, the ledger carried its peak within two seconds of four patterns of pauses, of the followers alone or of all replicas.
- **A gateway's stalls.** A gateway that had been cut off from an earlier leader still unseated a later one that heard no large message, after the usual 22 s.
- **By reading only:** a piece of a log waits for room only until a repeated mark is acknowledged, in any mode. The top of the proofs' tree goes with its block through undo and finalize, is made anew by a restore,
  and does not depend on what refounding changes. Nothing was found in the wait for an election, the peer port's timeout, the bad sectors at a start, or the check of another build.
- **A snapshot on loan ([Q5](../bugs/recovery/Q5-snapshot-chase.md)), by reading only.** It cannot hold off retention for ever by itself. Only a request renews a loan, a survey renews only the newest snapshot, a fetch and a backup
  each end, and the replica's tick ends a loan in any mode. A holder of the operator's key who kept asking for one snapshot could hold retention off.

## A cost

On links that stay full and whose rate is not configured, elections go on. At 20 Mbit/s the term rose by 19 in a minute, and by 9 without the quick growth of a measured rate.
At 10 Mbit/s it rose by 16 and 13 under one load, and by 9 and 10 under a lighter one. More transfers were answered with the quick growth in all three. Each figure is from one seed of the timed simulation.

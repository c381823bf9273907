# The checks that release 0.2.0 loosened are strict again

**Status:** a second reading found all as strict or stricter, but for four points. The excuse for rival blocks has grown, as told below, and also covers any `Restored::Block` once a leader was restored.
A `Duplicate` may explain an answer to an offer that is over bound or mistimed. Only the first 100 characters of a listed violation are compared. And three of some 240 fresh `restored-memory` seeds diverged: 7700006, 7700024 and 7700077. The first two were traced to restores that no peer can tell.

**Summary:** An audit found eleven groups of checks that had been loosened or never run, K94 to K104. This page says what each now demands, and what it still excuses.

| Group | Now demanded | Still excused |
|---|---|---|
| K94: restores that were called off | A restore goes ahead whether or not peers have rebooted or lost their markers, and whether or not the machine has become the leader. | A restore still begins only while all replicas are in touch, and uses up one of the disks that may go back. |
| K95: failing seeds in no test | `crates/sim/tests/failing/seeds.txt` lists them. Each must fail in just that way, and no other seed that the tests run may fail. | CI runs no more seeds than before. The slow drains of H11 are held by their scenarios in `known_bugs.rs`. |
| K96: an operator who ends a stall | The operator who set the clocks apart is deleted. Seed 19476 stalls again, and is listed. So is 6849, in which wrong clocks and a blackout have the voters refuse every leader's block as mistimed before any is final. | Both operators still correct the clocks when the date is in doubt, since the guarantees say that payments then wait. |
| K97: a pause counted as a lost disk | A paused machine counts as intact, so it must keep all that it has signed, beside three disks that go back. One script pauses four machines and wipes the other three. | A pause makes a wall clock wrong, so only a fifth of the seeds may pause a majority. The model checker has no rival blocks. |
| K98: restored processes | Recency is exact while a restored process runs. That process must keep its window, and may sign a rival block only if it is trusted and has synced it. A message of an older epoch is checked like any other. A replica that recovers in a closed epoch must hold what it signed up to there. | A restored leader may execute its own rival blocks until it recovers, though nobody else may. A restored machine, or one on a former host, may trust itself in a closed epoch. |
| K99: any `over_bound` | In the simulator, each answer that decides nothing needs that very effect for that request in the final log. In the outside check, a return may wait once for each call and term after its payment has settled, and four times before, besides the copies that a new leader gets. Its sender may be told so only if the log has such a wait. | Neither ties an attempt to the call that was answered. The outside check cannot see how far a gateway's history lagged at its first search. |
| K100: ids after a restore | The storm looks up a sample of the ids, and sends those payments again without their numbers. Each must be told its first outcome and place. | In a storm only the logbook and the command line send ids. |
| K101: late holds | In every seed, a new leader must count all the time since the last block reached it, less drift and its machine's pauses. | A leader whose clock gains. Ages that it has only heard from peers, which `recovery/tests/elapsed.rs` checks. The storm still excuses what a change of leader leaves uncounted. This page does not cover backdating. |
| K102: other excuses | An entry of another timeline must have been sent before the cluster was healthy after that recovery. A replica may stop on a fetched snapshot only if a snapshot's file was damaged during that transfer. A block below the floor may lack its proof only while the archive lags. The racing archivers are stopped, and their copies examined, as soon as the replicas say `too old`. | The log does not show which timeline a batch named. The scenarios with `Costs::LEDGER` still assume the faster machine. |
| K103: tests that became empty | A script cuts the power as a replica accepts its clients after 40 s of pause, in place of `long-pause` seed 35000398. A unit test holds the handover that a second recovery voided. A script also restarts a paused machine (K109). Beside the logbook's 4,500 stories, whose draws are unchanged, 3,000 draw refusals, and half of those begin with files of 0.1.0. | The stories run only in Python. Their old files have no marks or pledges, and differ only in length. The sole holder of one may be stopped once the ledger has forgotten something, if a payment with no id came late or its number was retired. A story ends at [one open bug](../../bugs/clients/lost-old-name-races-a-copy.md). |
| K104: never run under faults | Nothing new. `check/run` refuses `--storm --signed`, and the simulator makes no approvals, so both need new code. | All of it, but for the monotonic clocks that the `fast-clock` seeds and the cases already cover. |

## That the new checks can fail

| Check | Shown by |
|---|---|
| The reason for an answer | `offers/unknown-offer-is-over-bound` fails 29 of 30 seeds. The oracle has a unit test. |
| A new leader's count | `time-lost-in-an-election` fails 19 of 30 seeds. |
| Returns, and other timelines | `check/tests/test_returns.py`, and a doctored record in `check/tests/test_storm.py` |

The narrower excuses of K98, and those of K102 in the simulator, have no planted bug. A storm with recoveries had no entry of another timeline, so that rule has met only the doctored record.

`Desk.forget_history` was probed under rules 2, in the nine cases that reached it. An id that was paid just before its wait was sent again once the floor had risen, with a later `since`. It was paid again in all nine, so the table had forgotten it.
Under rules 3 only a full table forgets, so each of its cases also runs under rules 2.

## What they found

- The logbook's new stories found two wrong answers, for [a lost old name](../../bugs/clients/lost-old-name-is-told-of-another-payment.md) and for [a refused name](../../bugs/clients/retirement-hides-that-a-refused-name-was-paid.md). Both are fixed.
- `restored-memory` seed 34 diverged beside a peer that had rebooted. [That is fixed](../../bugs/recovery/restores-that-no-peer-can-tell.md#what-is-fixed).
- `restored-memory` seeds 293, 431 and 1005107, and `epochs` seed 932, met restores that no peer can tell. Later changes moved 431 and 932, and the other two are listed. Seed 293 fails the older checks too.
  Its process dies just after the restore, and forgotten heartbeats are no evidence against the next one.
- **One excuse had to grow.** In `restored-memory` seeds 13 and 1006179, a later process found the restored leader's rival block on its disk, or on an old copy of it. It executed that block while it was still untrusted,
  and in the second seed then restarted to drop it. [That is how rivals are now removed](../../bugs/recovery/restored-leader-keeps-rivals.md), but the oracle knew them only in the restored process. It now follows the disk, until the replica is trusted again.
- **One new demand was wrong.** The outside check at first let a return be told `over_bound` only after four orderings, and two runs under faults broke that. A gateway that cannot order a batch again gives the answers of its first ordering, since part of it may have settled. That demand was taken out. A second reading found the rest stricter than before, but noted that the check would not notice a gateway that never orders a return again.

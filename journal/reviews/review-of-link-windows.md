# A review of the links' windows and four other fixes

A reviewer who had not written them attacked the fixes for [H7](../bugs/consensus/H7-full-links.md), [H1](../bugs/consensus/H1-leader-behind-a-black-hole.md),
[H11](../bugs/consensus/H11-leader-wakes-and-serves.md), and [Z1 and Z5](review-of-repairs.md). "Before" is commit 47b0503. Nothing that was found loses data or gives a wrong answer.

## Findings

- [Q1: A second process of a replica ended every recovery round](../bugs/recovery/Q1-stray-process-ends-recovery-rounds.md)
- [Q2: A dead replica and long round trips were taken for a full link](../bugs/consensus/Q2-dead-replica-taken-for-a-full-link.md)
- [Q3: One faulty gateway unseated one leader after another](../bugs/consensus/Q3-gateway-unseats-every-leader.md)
- [Q4: A few short pauses were taken for a full link](../bugs/consensus/Q4-pauses-taken-for-a-full-link.md)
- [Q5: a replica fetched one snapshot after another](../bugs/recovery/Q5-snapshot-chase.md)

Nothing ties Q5 to these fixes.

## What the windows cost

These are p99s in the timed simulation, in ms, with 70 members, free CPU and one seed. The step is the worst site's, and the others are of all transfers.

| | Before | After |
|---|---|---|
| The first second of a step from nothing to a million a second | 130 | 130 |
| A step from 60,000 to a million a second | 120 | 118 |
| 1% loss | 117 | 117 |
| 1% loss without UDP | 252 | 254 |
| 5% loss without UDP | 288 | 286 |

With three replicas down and blocks reaching a fourth 500 ms late, the ledger carries about 24,000 transfers a second, and carried 30,000 before.

## What held

- The other 1,499 seeds from 8800000, and 40 overloads from 77000.
- The case of many faults on a lossy network, on real processes: once as it is, and once with UDP, another seed and links of 100 Mbit/s.
- One pause of all replicas, repeated pauses of the leader, and a link that is thin for a second or two.
- By reading only: a link regains room after a lost mark, a restart or a new term. No batch is dropped while its caller listens. Two overlapping rounds cannot
  take one generation. Refusals that expire do not keep a gap from being given up. Members who do not read their responses can raise the send interval,
  to at most 30 ms, but only while they are most of those who are answered.

Z1's test fails with its fix undone. The other fixes were not undone.

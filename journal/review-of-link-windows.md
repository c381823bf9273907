# A review of the links' windows and four other fixes

A reviewer who had not written them attacked the fixes for [H7](bug-H7-full-links.md), [H1](bug-H1-leader-behind-a-black-hole.md),
[H11](bug-H11-leader-wakes-and-serves.md), and [Z1 and Z5](review-of-repairs.md). "Before" is commit 47b0503. Nothing that was found loses data or gives a wrong answer.

## Findings

| | What happens | Cause | Test |
|---|---|---|---|
| Q4 | All replicas freeze for half a second, two or more times in a row, as on a shared host. The ledger then carries about 3,000 transfers a second, and needs 30 s to return to the peak. On real processes at 30,000 a second the p99 was 36 s, and 6 s before. | `Uplink::measure` counts time in which the process did not run as time that the link took. | `a_few_short_pauses_are_not_taken_for_a_full_link` |
| Q2 | One replica is dead, and all round trips are 270 ms or more. The ledger carries about 400 transfers a second, and does not recover. Before, it carried 60,000. At 250 ms it holds. | The link to a dead replica is late for ever, and the limit on a heartbeat's answer leaves out the round trip. So the leader keeps taking its own pace for the link's rate. | `a_dead_replica_and_long_round_trips_are_not_taken_for_a_full_link` |
| Q3 | One gateway whose large packets are lost unseats one leader after another, at 23, 65, 147 and 310 s. Each doubles the wait, so a leader that then really is blocked stays for 80 s or more. Before, that took 5 s. | `Forwarder::count_stalls` takes a batch that was abandoned, or a barrier that was replaced, for one that got through. | The two named `a_gateway_that_is_at_fault_itself…` |
| Q1 | A second process of a replica, which sends but which nobody dials, ends every recovery round. On real processes it cost only more rounds: nine, against two before. | Any challenge ends a round, whichever process it is from or for. | `a_process_that_nobody_dials_does_not_keep_a_round_from_ending` |
| Q5 | Seed 8800772 fails. A wiped replica fetches one snapshot after another, each in 4 s, and by then its peers no longer keep the blocks that follow it. | That seed has a retention of 26 KB and a snapshot window of one byte. Nothing ties it to these fixes. | None |

Q2 and Q3 were shown in the timed simulation only.

Q1 to Q4 are fixed, and their tests are ordinary ones. [H7's page](bug-H7-full-links.md#review) has Q2 and Q4. For Q3, only an acknowledgement ends a gateway's count of the leaders that have not heard it.
For Q1, a challenge ends a round only if it comes from the process that is believed, and one that is meant for another process is neither answered nor counted.

## What the windows cost

These are p99s in the timed simulation, in ms, with 70 members, free CPU and one seed. The step is the worst site's, and the others are of all transfers.

| | Before | After |
|---|---|---|
| The first second of a step from nothing to a million a second | 130 | 130 |
| A step from 60,000 to a million a second | 120 | 118 |
| 1% loss | 117 | 117 |
| 1% loss without UDP | 252 | 254 |
| 5% loss without UDP | 288 | 286 |

With three replicas down and blocks reaching a fourth 500 ms late, the ledger carries about 24,000 transfers a second, and carried 30,000 before. H7's page does not have that cost.

## What held

- The other 1,499 seeds from 8800000, and 40 overloads from 77000.
- The case of many faults on a lossy network, on real processes: once as it is, and once with UDP, another seed and links of 100 Mbit/s.
- One pause of all replicas, repeated pauses of the leader, and a link that is thin for a second or two.
- By reading only: a link regains room after a lost mark, a restart or a new term. No batch is dropped while its caller listens. Two overlapping rounds cannot
  take one generation. Refusals that expire do not keep a gap from being given up. Members who do not read their responses can raise the send interval,
  to at most 30 ms, but only while they are most of those who are answered.

Z1's test fails with its fix undone. The other fixes were not undone.

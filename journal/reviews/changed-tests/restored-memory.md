# Tests changed for restored memory

The change is [restored memory](../../decisions/restored-memory.md).

| Test | Change | Why it is as strict |
|---|---|---|
| In `twins.rs`: `no_certificate_joins_the_old_process_to_a_peer_that_knows_of_the_new_one`, `the_old_process_counts_no_vote_of_a_peer_that_knows_of_the_new_one`, `no_election_joins_the_old_process_to_a_peer_that_knows_of_the_new_one` | The votes that they inject now carry a greeting. | They come after a silence, and would otherwise be held back, whatever their generation. The assertions are unchanged, and each test still shows that a sound vote counts. |
| `replicas.rs` | `has_halted` became the reason for the halt. | Its one use now demands `Halt::Replaced`. |
| `restored_memory_loses_payment.py` | It is expected to hold. | Its code is unchanged. `restored_clock_loses_payment.py` is a stricter form. |
| The simulator's pause of a machine | One that brings the lost time above 0.5 s uses up one of the disks that may go back. | This follows the changed promise, and is weaker: a paused leader gives up its blocks that are not final. A restart after a shorter pause fails the seed. |
| `paused_machine_cuts_a_hold_short.py` | The operator vouches for the paused machine. | The cluster now stalls without that, on purpose. The pause, the elections and the limit on the hold are unchanged, and the pause now reaches the raw clock too. |
| The simulator's operator | It ends a doubt about the date also when the leader is not among the healed replicas. | The runbook does not depend on who leads. The deadlines are unchanged. |

## A second engineer's verdict

All are as strict, with two remarks.

- The simulator's pause is weaker, as its row says, and it hid [a loss](../review-of-memory-and-time.md#a-paused-leader-withdraws-an-acknowledged-block). Two cases now pause a leader beside a full minority of disks that go back.
- `restored_memory_loses_payment.py` passes because its copy of the marker's directory has another inode, and so says nothing of a snapshot. `restored_clock_loses_payment.py` is the one that does.

## After the review

`paused_leader_drops_the_last_copy.py` no longer runs `salvage` and `recover`. The same faults must now cost no payment with no operator at all.
Both cases now wait until the replicas that they have just started are ready, since a read could find a port still closed.

A reviewer who wrote neither change read both, and did not run them. Both are stricter. The faults, their timing and the demand for the 777 are the same, no operator helps, and all three replicas must become ready.
The cases read only after that, so they say nothing of a read during the recovery.

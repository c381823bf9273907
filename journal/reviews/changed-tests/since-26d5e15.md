# Changed tests: since 26d5e15

Up to 5578263, judged by a further engineer who made none of these changes. This was by reading alone: nothing was run.
The simulator did not change.

| Change | Verdict |
|---|---|
| d0c2947: the outside check's ordinary clients ease from 8,000 to 1,000 a second during `overload` | **Looser, and the test was not shown to be wrong.** By its author's account no run had failed: the flood took 54 s of the 120 allowed. But the workload of a fault test was cut, and what went is a storm of retries on a slow cluster, which is where this system has been weakest. A pass says nothing of that storm. The other episodes keep their rate. **Undone since.** |
| 21a8d67: the outside check floods, hoards holds and tries revoked keys | Stricter. *Over bound* used to fail any run, and now passes only where the model demands it, as [the rules](../../../docs/rules.md) do. Two more episodes change what a seed means. The rule on fairness is weak: floods are repeated for up to 120 s until one is fair. That the modest member is never refused holds for every call. |
| 54381dd: doctored records are judged four at a time | As strict. Each is loaded afresh, and must trip the same rule. |
| c04cd47: chaos's power cut takes back writes that replaced a file's zeros | Stricter. Since the log grows in strides, its unsynced writes had mostly survived. An unsynced tail of nothing but zeros now survives whole. |
| 20fea58: CI checks that the planted bugs still apply | Stricter. Nothing was taken out. |
| 1062004: the route's tests name a crowd | Stricter. The paused replica's test has its 20 ms back. The two that name a crowd get the same 4 s as before, and no assertion moved. |
| 9ff89dc: the slow majority's limit is 350 ms, not 700 | Stricter. |
| 9ff89dc: `a_queue_lowers_the_bar_for_the_shared_lane` halves its waits | Right. It follows the allowance from 20 ms to 10, and is still exact. |

The last checker's own changes:

| Change | Verdict |
|---|---|
| d386b3d: only the fetch's own draft may survive a crash, and only beside the old state | Right. It adds one assertion and removes none. |
| d386b3d: half of the simulator's clocks start at zero | Right. The other half still range over a day, and no other draw moves. |
| d386b3d: `an_outage_does_not_let_light_members_pile_up_without_bound` | Right. The 1,800 batches follow from the budget, and are not fitted. It also demands that a newcomer gets in and that the bound lifts. |
| 944be9c: 2,020 ms as a number, and a test of a second failure | Right. The number was equal to the expression. The new test's limit is the time to notice and one round trip, and it first asserts that there is no spare. |
| 899dcd9: 250 ms for the others beside a flood of links | Sound: it is the target, held for the worst wait from the first moment. Without weights, 2,048 links would count as light, which is 650 ms of work. **It shows less than its name says,** since a flood of single transfers is held to 220 ms. The stage's cost for a single transfer did not change. |

The three scenarios of floods from e533839. In each the flood is at least 20 times what the cluster takes. Where waits are
bounded, a refusal of any other member fails the test too.

| Scenario | Can it fail? | Against the target of 250 ms |
|---|---|---|
| `the_others_wait_little_from_the_first_moment_of_a_flood` | Yes. A gateway holds a second's work for the flooder, and the others would wait behind it. | Sound. 220 ms, for the worst wait and not the p99. |
| `a_flood_is_held_back_for_a_slow_majority_even_if_the_leader_is_fast` | Yes, if the leader heeds only its own executor. It would pass if the flooder got nothing at all. | **Only from 1.5 s on.** The 350 ms before that was fitted to the system after 300 had been tried, and covers 30% of the calls. It guards against getting worse, and records [a miss](../../decisions/lanes.md#limits). |
| `two_members_that_flood_at_different_sites_get_equal_shares` | Yes, if either gets under 94% of its half, or the executor idles. **It may not tell turns from one queue:** in the last 4 s both are held to the same bound at their gateways. The lanes' own test pins the turns. | It bounds no wait. Leaving out the head start is right, since a member that is alone should get everything. |

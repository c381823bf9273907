# One monotonic clock that ran fast ended holds early

**Status:** fixed. Since 0.4.0 that includes a clock with [too few peers](../../decisions/wall-clock-as-witness.md).

A test of the known issues ran one follower's raw clock at twice the speed, and a hold of 40 s ended after 30. Each replica took the highest age of the last block that any peer reported, and only a jump of over a second was doubted.

The fix has three parts.

- A leader that cut the last block knows its age, and takes no peer's word for it, unless most clocks show that its own has lost time.
- Each replica bounds each peer's raw clock from that peer's earlier readings. It ignores the age and the date from a peer that has gained half a second.
- A replica that has gained as much on most of those in touch forgets its count, and counts as slow so that it does not lead. After a second gain it reports no count. If it has cut blocks, it takes the gain off its next ones.

No message changed. A leader of release 0.2.0 is protected from a new follower by the third part, and a new leader from an old follower by the first two.

The cost is that a pause of a leader's machine of under half a second is no longer made up from its peers. It never was under load.
What a clock gains before it is found out can still count, at a leader or across a change of leader. No comparison of clocks over a network can exclude that.

## Wrong guesses

- At first such a replica also accused nobody of lost time, which [lost a payment](clock-step-hides-a-restored-machine.md).
- The first debt was a time for which the replica counted nothing. A peer's report then filled that time in again, and the gains added up. The debt is now taken off the block.
- We expected the faulty replica to notice first. In one seed it heard almost nothing for 1.4 s while the others heard it, and the date went 2.9 s ahead. So receivers judge dates too.
- The simulator's family first had rolling upgrades and sudden faults as well. With most replicas restarting, blocks ran over 2 s ahead, and the fast replica made a sound one restart. A process forgets which clock gained, and that remains so.

The tests are `one_followers_fast_clock_ends_a_hold_early.py`, and `one_monotonic_clock_that_gains_is_outvoted`, both on three whole replicas and in the simulator's family `fast-clock`.
[`fast_clock_without_witnesses_ends_a_hold_early.py`](../../../check/cases/fast_clock_without_witnesses_ends_a_hold_early.py) shows a clock that no peer can find out, and failed until 0.4.0.

We argued that this case has no fix. A lone replica whose counter runs at twice the speed reads the same clocks as a sound one whose members send at half the speed. The second must end the hold, and the first must not.
If only the raw clock gains, the twin is a sound raw clock beside a slow wall clock, which must not lengthen a hold.

## A second reading of the argument

It holds for a counter that drives all of a machine's clocks. The script moves only the raw clock, which the other monotonic clocks could expose. The wall clock exposes it too, if a hold may be a few seconds late, and that is the fix.

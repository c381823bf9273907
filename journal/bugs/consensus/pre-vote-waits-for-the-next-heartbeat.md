# A pre-vote waited for the next heartbeat

**Status:** fixed.

## How it showed

On scenario seed 7, `a_lost_leader_is_succeeded_in_two_hops_and_a_killed_one_without_a_timeout` stalled for 308 ms, against a limit of 303.
We first guessed that a late heartbeat had widened the margin of suspicion. None had been late.

## Cause

A follower's timeout ended, so it brought its heartbeat forward and counted its pre-vote as announced. The review before that heartbeat
then lengthened the timeout by some microseconds, and the heartbeat went out with no pre-vote. The next one came 30 ms later.

## Fix

A replica now records what its heartbeat really said.

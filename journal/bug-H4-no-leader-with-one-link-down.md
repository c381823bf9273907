# H4: No leader is elected although four replicas all reach one of them

## How it showed

Three replicas are down, and one link among the other four is cut. No leader is elected until the link or a fifth replica is back. Nothing is lost.

## Cause

The replica with the best log does not reach all of the other three, so it cannot get four votes. Those that reach everybody have a worse log, so it does not vote for them.

## Fix

None yet. The audit tried letting a replica copy the better log before it stands. That forked nothing in 6,000 seeds, but it could replace a block that the replica had signed. A stall is
better than a fork, so any such change must go into the model checker first.

## Test

`known_bugs::four_that_all_reach_one_of_them_elect_a_leader_whichever_has_the_best_log` among the scenarios, which is expected to fail.

## Cost

None.

## Still open

All of it.

# A stolen observer could keep its followers on an old state

**Status:** fixed for a follower that reaches a voter, as each is meant to.

## How it showed

A review of the observers found it in the code. In a test of whole replicas, the follower of an observer that understated its final height went on serving an old state, although it heard every voter.

## Cause

`Observer::on_heartbeat` took any peer's confirmation of a survey, and kept the least height.

## Fix

An observer's confirmation counts only once no voter has confirmed a survey for a second. A follower that voters have told of newer blocks for a second pulls them from any peer, and so learns of its source's removal too. No message changes.

Raising an observer's claim to the highest height that a voter has reported would keep reads as fast as they were, but lets a linearizable read miss the blocks of the last round. Confirmations that voters sign would also protect a follower that reaches no voter, but need a new message and a signature for each survey.

## Test

`a_stolen_observer_keeps_no_follower_on_an_old_state`, which now demands that the follower serves the present state.

## Cost

A linearizable read at an observer that follows another waits for the next survey of all peers, which goes out once in seven surveys. Not measured.

# A stolen observer can keep its followers on an old state

**Status:** open.

## How it showed

A review of the observers found it in the code. A test of whole replicas now shows it: the follower of an observer that understates its final height goes on serving an old state, although it hears every voter.

## Cause

`Observer::on_heartbeat` takes any peer's confirmation of a survey, and keeps the least height. A client trusts every observer in its profile.

## Fix

Not attempted. Taking confirmations only from voters changes the protocol, and an observer that reaches only other observers could then answer no read. To keep that working, voters would have to sign confirmations for observers to pass on, which needs a new message between replicas.

## Test

`a_stolen_observer_keeps_no_follower_on_an_old_state`, which is expected to fail.

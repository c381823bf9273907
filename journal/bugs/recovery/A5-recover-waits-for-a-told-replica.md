# A5: `kestrel recover` waited for a replica that it had already told

**Status:** fixed.

## How it showed

In a storm (`--seed 5104 --retaining 3 --disasters 0.4`), all seven replicas entered the new timeline. New rules were activated at once, and two replicas that lacked them stopped, as
they should. The other five served, but the command still waited when the storm gave up, two minutes later. In the case below it ends by saying that the cluster does not serve, and that too few
replicas have been told. Nothing is lost. But the profile does not get the timeline until the command is run again, which needs every replica.

## Cause

`Replicas::enter` in `crates/cli/src/recover/mod.rs` waits for one round of answers in which all replicas are in the timeline, and a majority serves.

## Fix

The command remembers each replica's last answer. It ends once all have been told, and a majority serves.

## Test

`recover_waits_for_a_replica_that_it_has_told.py` in `check/cases`.

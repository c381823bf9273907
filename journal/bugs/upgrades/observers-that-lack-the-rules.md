# Observers that lack the rules are promoted

**Status:** fixed.

## How it showed

An independent test of the fixes promoted two observers of 0.2.0 within 0.1 s of activating rules 3. They exited, and nothing settled.

## Cause

The leader counts an observer's readiness from before the activation, and that word names no rules.

## Fix

The leader names no observer as ready while an activation is in its log and not final. Otherwise it names only those that can run the final rules.
A survey of wire version 7 says which rules its sender can run. An older one is from 0.4.0 if it has a greeting, and else from 0.3.0.

## What was tried or ruled out

The first fix changed no message. No replica believed an observer for three seconds after an activation, since a later word shows that it runs the rules. A leader that restarted in that time did not wait.

In one attempt, a replica also believed no observer for three seconds after it found rules above 2 in force, at its start or in a snapshot. On real processes that worked: without it, a restarted voter took an observer's word after 0.2 s.
But a replica cannot tell how old its rules are, so every restart of a leader then refuses sound promotions for three seconds, and a refusal uses an order up.
The same wait would follow every start in the simulator's family `epochs`, whose faults last about ten seconds. One of its first 100 moved seeds failed, with a replica that stopped as restored. That was not traced.

A start could look up the date of the last activation. But a block's date says when it was cut, and not when it became final.

## Test

`check/cases/observers_that_lack_the_rules_are_promoted.py` and `a_replica_that_has_just_started_believes_only_an_observer_that_can_run_the_rules`.

## Cost

A survey is two bytes longer. A promotion no longer waits after an activation. An observer of an earlier release is not promoted under the trial rules.

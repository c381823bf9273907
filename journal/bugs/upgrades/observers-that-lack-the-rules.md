# Observers that lack the rules are promoted

**Status:** fixed, unless the leader restarts within three seconds of the activation. An attempt at that was left out.

## How it showed

An independent test of the fixes promoted two observers of 0.2.0 within 0.1 s of activating rules 3. They exited, and nothing settled.

## Cause

The leader counts an observer's readiness from before the activation, and that word names no rules.

## Fix

The leader names no observer as ready while an activation is in its log and not final, and no replica believes an observer's word for three seconds after that.
An observer calls itself ready only while it has executed all that was final two seconds earlier, so a later word shows that it runs the rules. The message of 0.2.0 cannot be changed to name them.

## What was tried or ruled out

In one attempt, a replica also believed no observer for three seconds after it found rules above 2 in force, at its start or in a snapshot. On real processes that worked: without it, a restarted voter took an observer's word after 0.2 s.
But a replica cannot tell how old its rules are, so every restart of a leader then refuses sound promotions for three seconds, and a refusal uses an order up.
The same wait would follow every start in the simulator's family `epochs`, whose faults last about ten seconds. One of its first 100 moved seeds failed, with a replica that stopped as restored. That was not traced.

A narrower fix needs the start to find out when the last activation took place. It has not been attempted.

## Test

`check/cases/observers_that_lack_the_rules_are_promoted.py`. `a_replica_that_has_just_started_believes_no_observer` is expected to fail.

## Cost

A promotion waits three seconds after an activation. The fix assumes that a survey travels for less than a second, and that the leader has not restarted in those three.

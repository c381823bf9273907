# Observers that lack the rules are promoted

**Status:** fixed.

## How it showed

An independent test of the fixes promoted two observers of 0.2.0 within 0.1 s of activating rules 3. They exited, and nothing settled.

## Cause

The leader counts an observer's readiness from before the activation, and that word names no rules.

## Fix

The leader names no observer as ready while an activation is in its log and not final, and no replica believes an observer's word for three seconds after that.
An observer calls itself ready only while it has executed all that was final two seconds earlier, so a later word shows that it runs the rules. The message of 0.2.0 cannot be changed to name them.

## Test

`check/cases/observers_that_lack_the_rules_are_promoted.py`.

## Cost

A promotion waits three seconds after an activation. The fix assumes that a survey travels for less than a second, and that the leader has not restarted in those three.

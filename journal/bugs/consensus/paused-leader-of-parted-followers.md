# A paused leader whose followers cannot reach each other backdates a payment

**Status:** open.

## How it showed

An independent test of the fixes to time cut the link between two followers, and paused their leader's machine for 20 s.

## Cause

The leader counts the followers that it hears, and does not ask whether they could elect another.

## Fix

None has been tried. Their heartbeats say whom they reach, but full links shorten those lists, which would hold batches needlessly.

## Test

`check/cases/paused_leader_of_parted_followers_backdates_a_payment.py` is expected to fail.

## Cost

None.

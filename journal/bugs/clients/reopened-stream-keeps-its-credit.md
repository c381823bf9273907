# A reopened stream was sent more than its credit

**Status:** fixed.

## How it showed

The simulated port's check found it, in the scenario of overloaded links that are not configured: a client that kept to its credit was refused for load. The refusal is retryable.

## Cause

This is from reading the code. A client that leaves a slow gateway reopens its stream there, and the new stream begins with a credit of one. The gateway stays usable, so a client that came straight back sent as much as the old stream had allowed.

## Fix

Reopening a stream resets its credit. The scenario then passed that check.

## Test

`a_reopened_stream_has_none_of_the_old_ones_credit`.

# Q1: A second process of a replica ended every recovery round

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-link-windows.md) of the fix for [Z1](Z1-one-generation-twice.md) ran a second process of a replica, which sent messages but which nobody dialled. With replicas in memory, it ended every recovery round. On real processes it cost only more rounds: nine, against two before.

## Cause

Any challenge ended a round, whichever process it was from or for.

## Fix

A challenge ends a round only if it comes from the process that is believed. One that is meant for another process is neither answered nor counted. That in turn caused [M1](M1-twin-is-never-believed.md).

## Test

`a_process_that_nobody_dials_does_not_keep_a_round_from_ending` in `crates/replica/src/recovery/tests/twins.rs`.

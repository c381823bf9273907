# A block counts two milliseconds too little

**Status:** open.

## How it showed

Plain seed 11577 is the only one from 2,000 to 19,999 that fails. Three replicas are restored, moved between hosts and given wrong clocks before any block is made. The first leader then cuts six blocks at once,
and a seventh 2.3 ms later, which counts 2 µs.

## Cause

It is not known. The first suspect is what a replica [takes off its count](../../decisions/wall-clock-as-witness.md) when its wall clock falls behind, since drafts of that rule failed with the same message.
A block that counts too little makes a hold late, and never early.

## Fix

None.

## Test

`every_seed_that_is_known_to_fail_still_does`.

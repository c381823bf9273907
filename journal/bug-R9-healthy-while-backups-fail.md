# R9: `kestrel status` said healthy while every whole backup failed

## How it showed

[A review](second-review-of-store-fixes.md) attacked a first attempt to fix [Y6](bug-Y6-gap-that-every-peer-let-expire.md). With an expired gap, every whole backup failed and advised waiting until `kestrel status` said healthy, which it already did.

## Cause

That attempt stopped counting the gap as missing. Only a line in the log reported it.

## Fix

That attempt was undone, since Y6 itself gave only retryable answers.

## Test

None.

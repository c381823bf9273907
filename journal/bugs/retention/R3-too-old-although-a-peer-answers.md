# R3: A retry was too old although a peer answered it

**Status:** fixed.

## How it showed

[A review](../../reviews/second-review-of-store-fixes.md) attacked a first attempt to fix [Y6](Y6-gap-that-every-peer-let-expire.md), on simulated disks. A peer held blocks of the gap, but had lost the certificate of its last ones. A retry was too old at one replica, and answered at another.

## Cause

That attempt counted only certified blocks as kept.

## Fix

That attempt was undone, since Y6 itself gave only retryable answers.

## Test

`a_block_that_a_peer_keeps_without_a_certificate_is_not_too_old` in `crates/node/tests/workers`.

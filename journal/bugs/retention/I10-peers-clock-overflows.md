# I10: A peer's retention clock with the greatest height stopped a replica

**Status:** fixed.

## How it showed

The mutations of messages between archive workers made a replica panic with an overflow, in round 566.

## Cause

The fix for [I6](I6-rebuild-fetches-past-retention.md) added one to a height that a peer had sent.

## Fix

The addition saturates. No block is at that height, so such a clock is ignored.

## Test

`workers` in `crates/fuzz/tests/mutations.rs`.

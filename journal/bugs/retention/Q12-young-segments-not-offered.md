# Q12: Young segments that begin with an empty block are not offered

**Status:** fixed.

## How it showed

On a simulated disk, three segments in a row were stamped early, as in [Q6](Q6-clock-behind-ages-new-blocks.md), and each began with a new leader's empty block. The replica rightly kept them, but offered its peers none of them.
Only the last segment or two that retention is about to take may be left out. By reading, a peer that keeps less then says `too old` of those blocks. Nothing is lost.

## Cause

`keeps_from` dated a segment by its first block alone, and took it for old if that block was empty or could not be read. It did so even if a block below it was known to be young.

## Fix

A segment counts as young if any block at or below its first one is dated, and is not past retention. The fix of [F8](F8-undated-segments-not-offered.md) has since replaced this rule.

## Test

`young_segments_that_begin_with_an_empty_block_are_offered` in `crates/node/tests/workers/early_stamps.rs`.

# Q7: Four unreadable segments stop retention by age

**Status:** fixed.

## How it showed

On a simulated disk, no page of the four oldest files of blocks could be read. A running replica that keeps ten seconds had deleted nothing after five minutes. With three such files it kept to its setting,
as it does with four if the fix for [Q6](Q6-clock-behind-ages-new-blocks.md) is undone. The history then grows until the disk is full, unless `retention_mib` is set. By reading, a restart gets past those files.

## Cause

`date_blocks` makes eight reads in each step, and begins at the oldest segment every time. A read that fails counts among the eight, and is not remembered. So it never reaches the block that would stand in for those.
A file with only some bad pages is replaced after ten seconds, but not one whose pages all fail, or that cannot be opened.

## Fix

A read that fails is noted as one that shows nothing, so the next step goes on above it. If the error passes, that segment still waits for a later one to be past retention.

## Test

`retention_passes_four_segments_that_cannot_be_read` in `crates/node/tests/workers/ages.rs`.

## Cost

A read that failed is not made again. If every segment that is past retention fails for a while, they all stay until another comes of age, or until a restart. Before, they went as soon as the error had passed.

# Q11: A new leader's empty block made retention take young blocks

**Status:** fixed.

## How it showed

Two of 60,000 new simulator seeds, 36023132 and 36053781, ended with replicas that disagreed on what was too old. Some had given up blocks a little before their `holds_from` was past retention.
With the long pause of [Q6](Q6-clock-behind-ages-new-blocks.md), the same cause deletes outcomes and receipts that are seconds old.

## Cause

Since Q6, retention dates a block by its `holds_from`, or by that of any later block. A new leader's first block is empty. It has no `holds_from`, and repeats the time of the block before it.
Retention took that time for the latest at which it was made. So if it was the first or last block of a segment, all blocks below it were aged by their early stamps again.

The two blocks that a restore adds had the same fault. The first is empty, and the second had the backup's time as its `holds_from`.

## Fix

An empty block shows nothing of when it was made, and a later block stands in for it. A restore gives its second block the time of the restore as `holds_from`.

## Test

`a_new_leaders_empty_block_makes_no_block_old_and_stops_no_retention` in `crates/node/tests/workers/early_stamps.rs`, `the_block_that_a_restore_adds_says_when_it_was_made` in `crates/cli/tests/backup.rs`,
and both seeds in `crates/sim/tests/known_seeds.rs`.

## Cost

A segment that ends in an empty block stays until the next block that retention reads is past retention too. The last segment of a restored history stays for `retention_days` after the restore.

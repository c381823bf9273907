# Background writes held up the log on every replica at once

**Status:** fixed.

## How it showed

A trial gave each of three replicas a model disk of 125 MB/s, with five days' sweeps of the index of ids. The p99 at the daily peak was 1.9 s over a floor of 42 ms.

On seven machines, at 400,000 operations a second, the history's thread of four replicas also fell seconds behind once the history reached 3 GB. That is when its first merge of the second level is due, but that run was not traced.

## Cause

Each kind of background work had its own pace, and three had none to speak of. A sweep wrote 13 MB with no pause. A snapshot that lasted for two million requests went on flat out. A merge took a slice for every 64 KiB appended, which is some ten times what keeps up. All replicas do these together, so no majority hid them.

## Fix

[One budget](../../decisions/disk-budget.md), whose rate follows the log's syncs, and an even schedule for whatever must keep up.

## Test

`budget.rs` in `crates/node/tests/workers`, `pace.rs` in `crates/store/tests/history`, and the budget's own tests on a model of a disk.

## Cost

On a disk with nothing to spare, a whole snapshot takes up to a minute, and a restart meanwhile has that much more to replay. The copy of history starts at 16 MiB/s, and takes about two seconds to reach half of a link of 1 Gbit/s.

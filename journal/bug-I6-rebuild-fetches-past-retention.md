# I6: A rebuilt replica fetches far more than its retention

## How it showed

On simulated disks, a replica that keeps ten seconds was rebuilt from a peer that keeps everything from block 2 on. It came to hold all 98 blocks. From a peer that begins at block 1, it held 11 at most.
A disk that is sized for `retention_days` can fill in this way.

## Cause

Since [B2](bug-B2-one-peers-clock-ages-history.md), a replica ignores a clock that began above its floor, however long ago that was. A rebuilt replica's floor is zero until every peer has refused the oldest gap.
All clocks begin above zero after a restore of a recent backup, or an upgrade of a cluster that has deleted history. By reading, one peer that is down then also delays retention by age for up to `retention_days`.

## Still open

A replica could also take a clock by which one of its blocks above `began_above` is past retention. All blocks below that one are older still.

## Test

`a_rebuilt_replica_keeps_to_its_retention_by_a_clock_that_began_long_ago` in `crates/node/tests/workers/ages.rs`, which is expected to fail.

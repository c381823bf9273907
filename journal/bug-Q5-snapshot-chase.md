# Q5: a replica fetched one snapshot after another

## How it showed

In simulator seed 8800772 a wiped replica never came back. It fetched a snapshot in 0.9 s, found that no peer had the next block, waited 3 s,
and fetched another. About one run in a hundred of that seed's scenario does the same.

## Cause

Retention spares only the blocks above a replica's newest snapshot. The peers saved newer snapshots during the fetch, and then dropped the blocks
that followed the one that they were lending. It takes a retention that holds fewer blocks than are added during one fetch.

## Still open

Retention could also spare the blocks above any snapshot that is on loan.

## Test

`the_blocks_after_a_snapshot_outlast_its_fetch` in `crates/sim/src/known_bugs.rs` is an expected failure.

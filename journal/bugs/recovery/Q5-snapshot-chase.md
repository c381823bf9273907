# Q5: a replica fetched one snapshot after another

**Status:** fixed.

## How it showed

In simulator seed 8800772 a wiped replica never came back. It fetched a snapshot in 0.9 s, found that no peer had the next block, waited 3 s,
and fetched another. In that seed's scenario, it went on for as long as the load did.

## Cause

Retention spared only the blocks above a replica's newest snapshot. The peers saved newer snapshots during the fetch, and then dropped the blocks
that followed the one that they were lending. It takes a retention that holds fewer blocks than are added during one fetch.

## Fix

Retention also spares the blocks above the oldest snapshot that is on loan. A loan ends four times the fetch's patience after the last request
for that snapshot, which is 4 s by default. The borrower has that long to get ahead of retention, and fetches again if it does not.

## Test

`the_blocks_after_a_snapshot_outlast_its_fetch` in `crates/sim/src/known_bugs.rs`.

## Cost

While a peer or a backup reads a snapshot, the history may exceed its retention by the blocks that are added meanwhile.

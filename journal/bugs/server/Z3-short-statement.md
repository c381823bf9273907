# Z3: A statement with no start left out payments in silence

**Status:** fixed.

## How it showed

Four replicas had given up the first payments, and the three that kept them were down. A statement with no start then succeeded with none of those payments, and with an opening balance that
covered them. With those three up, it opened at zero. Nothing in the page told the two apart.

## Cause

A repair of [L9](../retention/L9-too-old-while-keepers-are-down.md) had such a statement begin at what the replicas in touch keep, so that it would not fail while one is down.

## Fix

It begins at the first block that any replica may keep, as the API promises, and fails with the retryable `history_missing` while those that keep it are down.
`kestrel feed` still begins at what the replicas in touch keep, since it says where that is.

## Test

`a_statement_with_no_start_leaves_out_nothing_in_silence_while_its_keepers_are_down` in `crates/cli/tests/operating/uneven_retention.rs`.

## Cost

On a cluster with a retention, a statement with no start may fail for as long as one replica is down, since that one may keep more than the others. A statement with a start that they keep is served.

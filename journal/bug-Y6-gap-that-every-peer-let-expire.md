# Y6: A gap that every peer had let expire stayed open

## How it showed

One replica kept all its history, and was down for longer than its peers' retention. It came back by a snapshot. After 150 s with all replicas up, `kestrel status`
was still degraded, every replica answered a retry from the gap with `history missing`, and a whole backup failed.

The same happened in a restored cluster, when a machine was replaced from the kept copy of its directory. That copy holds the restored history, which the peers'
retention had since passed.

## Cause

`concede` in `crates/node/src/archive/backfill/mod.rs` gives up only a gap at the very start of the history. A floor is its only way to record that blocks are gone,
and a floor above this gap would drop the last copy of the older blocks.

## Fix

None yet. The replica could keep the older blocks, and record the gap as expired. A backup cannot span it: see [L13](bug-L13-one-lost-block.md).

## Test

`gap_that_every_peer_let_expire_stays_open.py` in `check/cases` is expected to fail.

## Still open

All of it.

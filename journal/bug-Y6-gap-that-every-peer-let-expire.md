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

On the same evidence as for a gap at the start, the replica marks the gap as expired, and keeps the older blocks. It no longer counts as missing, and what depends on it is too old. A retry is still looked up below it.
The mark is only in memory, and the replica goes on asking, so it takes the blocks if a peer turns out to have them.

## Test

`a_gap_that_every_peer_has_let_expire_is_too_old_and_costs_no_older_block`, and `gap_that_every_peer_let_expire_stays_open.py` in `check/cases`.

## Cost

After each start the gap counts as missing until all peers have answered. A backup that spans it is not whole, and needs `--accept-missing` ([L13](bug-L13-one-lost-block.md)).
A block that damage has taken from its only keeper is now too old as well, with a warning in that replica's log.

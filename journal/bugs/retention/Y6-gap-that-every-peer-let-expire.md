# Y6: A gap that every peer had let expire stayed open

**Status:** fixed.

[One floor as ledger state](../../decisions/one-floor.md) replaced the mechanism below, which closed what this page calls open.

## How it showed

One replica kept all its history, and was down for longer than its peers' retention. It came back by a snapshot. After 150 s with all replicas up, `kestrel status`
was still degraded, every replica answered a retry from the gap with `history missing`, and a whole backup failed.

The same happened in a restored cluster, when a machine was replaced from the kept copy of its directory. That copy holds the restored history, which the peers'
retention had since passed.

## Cause

`concede` in `crates/node/src/archive/backfill/mod.rs` gives up only a gap at the very start of the history. A floor is its only way to record that blocks are gone,
and a floor above this gap would drop the last copy of the older blocks.

## Fix

Only the retry is fixed. While every peer has said, within the last 5 s, that its floor lies above a gap, the search for a number treats that gap as past retention. So a retry or a question about a request
is `too old` if the number is found nowhere else, and its client stops. Nothing is deleted or written, the gap still counts as missing, and the replica goes on asking for it.

A floor shows that a peer holds nothing below it, proven or not. A peer that merely lacks a block does not count, nor does one that is silent. Any other gap, or an unreadable file that may hold blocks of this one,
keeps the answer retryable. `too old` of one number says nothing of the blocks below the gap, so they stay in use.

### An earlier attempt

A wider fix was undone, because it caused wrong answers, and this bug causes only retryable ones.

On the same evidence as for a gap at the start, the replica marked the gap as expired in memory, kept the older blocks, and stopped counting the gap as missing. What depended on the gap was `too old`.
That passed both expected failures below. But `too old` tells a client that everything before a height is gone, and that was no longer true:

- A statement that ran into the gap dropped the entries that it had found, and called them too old. A statement of a period below the gap was too old if the account's next movement lay beyond that period,
  since the balance is sought there. `kestrel feed` with no cursor showed nothing (R2).
- A peer that held blocks of the gap above its last certificate counted as lacking them. So a retry was too old at one replica and answered at another (R3).
- `kestrel status` said healthy while every whole backup failed. Damage to the blocks of their only keeper also turned healthy within seconds, with no metric or alert (R9).
- The simulator's oracle rejected the answers on 12 of 2,500 seeds, and had to be loosened.

A sound fix of the rest needs all of these:

- An answer that names both ends of the gap, in the API and in both clients.
- Statements and the feed return what they have found, and go on at the gap. A balance below a gap is found from the blocks below it.
- A peer says exactly which heights it holds, proven or not, and only those that none holds are given up.
- `kestrel status` and a metric report the blocks that were given up, and retention is told apart from damage.

A whole backup could still not span the gap: see [L13](../storage/L13-one-lost-block.md).

## Test

`a_retry_from_an_expired_gap_is_too_old_only_while_every_peer_says_so` and `a_retry_is_not_too_old_while_another_gap_or_an_unreadable_file_may_hold_it` in `crates/node/tests/workers/archive.rs`.
`a_retry_is_not_too_old_while_one_peers_floor_lies_inside_the_gap` and `a_retry_from_an_expired_gap_is_not_too_old_once_all_peers_are_silent` catch three planted bugs that those two missed:
taking the highest floor, comparing a floor with the gap's start, and believing a peer for ever.

`gap_that_every_peer_let_expire_stays_open.py` in `check/cases` and `a_gap_that_every_peer_has_let_expire_is_too_old_and_costs_no_older_block` are expected to fail.

Three tests that failed with the undone fix guard the next attempt: `a_statement_below_an_expired_gap_is_not_too_old`, `a_statement_that_runs_into_an_expired_gap_is_not_too_old` and
`a_block_that_a_peer_keeps_without_a_certificate_is_not_too_old`.

## Cost

The error's text for a question about such a request calls all history below the gap's end past retention, although this replica keeps some of it. A gap that damage made in the only copy of old blocks is
`too old` too, but `kestrel status` still reports it.

## Still open

`kestrel status` stays degraded, a statement or a feed that crosses the gap is `history missing`, and a whole backup fails. Nothing on a disk tells this gap from one that damage made, so calling it healthy would hide damage.
A retry also stays `history missing` if two replicas that keep more have the same gap.

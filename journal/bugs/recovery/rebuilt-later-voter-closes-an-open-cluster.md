# A rebuilt voter closes an open cluster

**Status:** fixed.

## How it showed

An independent test of the fixes to recovery found it. `open` had missed one voter of three. Another, once an observer, was rebuilt from its first directory and closed. Most voters were then closed, so the third closed after its restart.

## Cause

[An earlier fix](observers-that-slept-through-a-recovery-serve-before-the-opening.md) closed a process that began as an observer on one peer's word, and treated that like an order.

## Fix

Such a closing is now provisional, which the file `closed-provisionally` and the replica's reports say. It does not count toward the majority that closes other voters. It ends when another voter serves members and no peer is closed in a later timeline. An order to close makes it firm.

## Test

`check/cases/rebuilt_later_voter_closes_an_open_cluster.py`.

## Cost

One file and one field of the report. A replica of 0.2.0 ignores that field, and so still counts such a peer.

## Wrong guesses

Opening again is not enough by itself. If the only open voter starts after the rebuilt one, it finds most voters closed.

# `recover --cut` dropped other members' payments

**Status:** fixed. Under rules 2, which [end by themselves](../../decisions/end-of-rules-2.md), such a cut is refused.

## How it showed

An independent test of the known bugs cut a revoked key's payment out of a recovery. Another member's acknowledged payment followed it on the surviving disk, and was lost too.

## Cause

A cut could only truncate. The later blocks cannot stay under their old ids with other results, and in a block of the new timeline their batches would name the wrong one.

## Fix

The order names the revoked keys. After the cut's empty block, a replica that holds the whole best log appends a copy of each block that it cut, with the same times and without those keys' batches. A shorter log gets only the empty block, and so is a prefix. It would outrank the uncut best log, so the command tells the others only once the best has its copies on disk.

The copies have the new timeline's first term, which no leader has. Under rules 3 such a block records a batch of any timeline. A copy omits the batches that its original would have turned away for their timeline.

## Test

`check/cases/cut_drops_another_members_acknowledged_payment.py`, `crates/cli/tests/operating/revoked_keys.rs`, and the test in `crates/types/src/cut.rs`.

## Cost

A new rule, and a new field of `RecoverRequest`. The kept requests move up by one height, so their receipts must be fetched again. A change of the voters among them lacks its leader's word on who is ready, and must be made again.

This page once said that a power cut while the best replica writes the copies can lose the later ones. That was a wrong guess. The new timeline and all copies go into one write of the log, which is one frame
with one checksum, so a start finds either the old blocks or every copy. `a_cut_by_key_puts_its_timeline_and_all_its_copies_into_one_write` keeps it so.

## Wrong guesses

Copies with an unused term of the old timeline would need no new rule. But the new timeline would then inherit every lower term, and so admit the receipts of lost blocks.

# A corrupt row in memory is given out as a balance

**Status:** fixed.

## How it showed

An independent test of the core flipped one bit of an account's row in a replica's memory. That replica answered 1,099,623,973,453 for a balance of 112,345,677, and went on serving.
Once accounts had checksums, the same fault gave wrong amounts for an offer and a hold, called a sound key unauthenticated, and called an account missing whose entry in the index was hit.

## Cause

The digest hashes a row again only when a block edits it, or at a seal, and it covers no index. Reads were unchecked.

## Fix

Every row that a read can reach keeps a checksum, which covers its leaf, its slot and any link to its undo record. A block's commit renews it for each row that it edited, and a load for all. A read that finds it wrong stops the replica, as a sweep does.
An account's row had no room, so its mark for the block's openings shrank to 32 bits. An offer's has room for 16 bits, which still show any one flip.

A checksum cannot show a row that an index hides. Execution needs no check of an index, since a wrong verdict changes its header. So each kind of index is checked by the read, in the way that costs execution least:

| Index | Check | Cost to execution |
|---|---|---|
| Accounts by id | After a miss, each entry that the search passed must have the tag of its row | none |
| Ordered: ranges, retirements, holds, books, keys, and accounts by owner | Each entry found, and the one on either side, must have the key of its row. A corrupt key can mislead a search only to the gap beside itself | none, but keys have gained such an index |
| Hashed: members, currencies, and holds by id | A second copy must agree | one more insertion and removal |

A checksum in each entry would not do, since a search for the sound key never reaches a corrupt one. Confirming a miss by a scan would let a stranger's bad keys cost the length of the table each.

Some memory is still unchecked: the header and the globals, a tree's own lengths and pointers, the key of an undo record in the moment before its block is final, and an answer on its way out. Only ECC memory covers those.

## Costs

Callgrind counted the instructions of `Ledger::apply` in the example `national`, on one thread, for 51,000 operations of 300 members in batches of four. The build had 64 units and no link-time optimisation, and the release profile was not measured.

| Load | Before | After | Deciding alone |
|---|---|---|---|
| Signed offers and acceptances | 1,433 million | 1,452 million, or 1.3% more | unchanged |
| Unsigned transfers under numbers | 311 million | 330 million, or 6% more | unchanged |

Most of the difference is in an iterator that this build did not inline. The functions that make the new checksums gained about 115 instructions for an offer or an acceptance, and 20 for a transfer.
By the example `rows`, a range and a hold now take 474 bytes together, where the manual gave 420. Reads were not timed.

## Test

[`corrupt_row_is_answered_as_a_balance`](../../../check/cases/corrupt_row_is_answered_as_a_balance.py) and [`corrupt_offer_hold_key_or_index_is_read`](../../../check/cases/corrupt_offer_hold_key_or_index_is_read.py) hold on a real replica.
`no_corrupt_account_or_total_is_read` and `no_other_corrupt_row_or_index_is_read` corrupt 36 fields and entries. `no_flipped_bit_of_a_key_changes_a_range_unnoticed` flips each key of a tree in place.

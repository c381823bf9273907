# A corrupt row in memory is given out as a balance

**Status:** fixed. Other rows than those of accounts and totals are still read unchecked.

## How it showed

An independent test of the core flipped one bit of an account's row in a replica's memory. That replica answered 1,099,623,973,453 for a balance of 112,345,677, and went on serving.

## Cause

The digest hashes a row again only when a block edits it, or at a seal. `FinalState::account` reads the row unchecked.

## Fix

Accounts, positions, books and supplies keep a checksum of 32 bits, which covers the row's leaf, its slot and its link to its undo record. A block's commit renews it for each row that it edited, and a load for all.
`Table::final_row` verifies every row on its way, and stops the replica as a sweep does. An account is verified before its id is compared, so a corrupt id does not pass for a missing account.

An account's row had no room. Its mark for the block's openings was a count of blocks in 64 bits, and is now its place in their list in 32, which the list confirms.

Open offers, holds, keys, members and ranges have no checksum, and neither have the indexes or the bytes of an answer on its way out. Only ECC memory covers those.

## Test

[`corrupt_row_is_answered_as_a_balance`](../../../check/cases/corrupt_row_is_answered_as_a_balance.py) holds. `no_corrupt_account_or_total_is_read` corrupts eight fields, as loaded, beneath a speculative block and after it.

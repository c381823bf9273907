# K3: One balance proof let a neighbour see when its owner next paid

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-balance-proofs.md) of the tree of proofs for [S6](S6-admitted-exposures.md) showed this on the ledger alone. A neighbour in the top tree that had been handed one proof could see the block in which its owner's accounts next changed. The documents say that it takes two proofs.

## Cause

A proof gives away the root of its owner's accounts. The mask that hides this root from the neighbours was made of only the root and `rest`, which every proof holds. So the neighbour could test for that root ever after.

## Fix

Each mask has a secret salt too, which is new for each state.

## Test

`one_proof_does_not_let_a_neighbour_watch_for_its_owners_next_payment` in `crates/ledger/tests/ledger/privacy.rs`.

## Cost

The state's digest changed, and the golden files with it.

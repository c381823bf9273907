# K4: Balance proofs held up everybody's transfers

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-balance-proofs.md) of the tree of proofs for [S6](../security/S6-admitted-exposures.md) had 20 of 10,000 members each ask a real replica for 240 proofs a second. Another member's median wait rose from 7 to 271 ms, where without that tree it rose from 5 to 12.
Among 900 members it rose from 6 to 15. Each figure is from one run on a busy machine.

## Cause

Each proof computed the whole top tree again, on the execution thread. That took 35 µs for 900 members, and 436 µs for 10,000.

## Fix

The top tree is kept from when its block was hashed.

## Test

`a_proof_takes_about_as_long_among_ten_thousand_members_as_among_ten` in `crates/ledger/tests/ledger/balances.rs`.

# K1: `kestrel init --genesis` printed a key if it was given the key's file

**Status:** fixed.

## How it showed

[A review](../../reviews/review-of-balance-proofs.md) of the fix for [Y5](Y5-secret-in-a-parse-error.md) named a key's file as the accounts. The error showed the key.

## Cause

The key was read as the header of the file, and the error for an [unknown column](../command-line/W14-genesis-columns.md) quotes its name.

## Fix

The error quotes no name of over 40 bytes.

## Test

`a_key_that_is_taken_for_the_accounts_is_not_quoted` in `crates/ledger/tests/ledger/genesis.rs`.

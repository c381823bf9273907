# The recalls of a large file got no answer

**Status:** fixed.

## How it showed

In `recalls_of_a_large_file_get_no_answer.py`, at most 4,400 of 200,000 recalls were answered in 53 s on an idle ledger. That check judges by time, and is not in CI.

## Cause

Each notice decoded and scanned its payment's whole block.

## Fix

[Resolving by block](../../decisions/resolving-by-block.md). The 200,000 recalls now take 1.2 s, as their returns do.

## Test

`shuffled_recalls_and_returns_read_each_block_once`.

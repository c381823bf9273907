# A confirmation with a retained `since` was too old

**Status:** fixed.

## How it showed

An independent test of payment ids confirmed an expired hold under a new id, after the floor had risen. The command said "It may have settled", and asked for the `--since` that it had been given.

## Cause

The search for an earlier run of a command ignored `--since`.

## Fix

If the retained history lacks the id, the command searches again with its `since`. That costs one more read.

## Test

[`confirmation_with_since_is_too_old`](../../../check/cases/confirmation_with_since_is_too_old.py).

# A client's own token passes on a fork below the floor

**Status:** open.

## How it showed

A review of the known issues found it. The ledger has lost a block that a client saw, and its floor has passed that height. The client's next read succeeds with no sign, as does a bare gRPC call with that token.

## Cause

The header is gone, so only the height is checked. A refusal would stop every idle client.

## Fix

None yet. The read should go on, and tell its caller once that the token was not checked.

## Test

[`own_token_passes_on_a_fork_below_the_floor`](../../../check/cases/own_token_passes_on_a_fork_below_the_floor.py) is expected to fail.

# The members' default limits can add up to more than a replica's memory

**Status:** open.

## How it showed

A review of the limits found it by arithmetic. With the default ranges and holds, 10,000 members can take 18 GiB. `init --memory-gib 8` admits them, and says that a replica needs 4.

## Cause

The defaults fit the largest bank, and `init` counts only the accounts. Ranges and holds have no common bound, as offers and returns have.

## Fix

None was made.

## What was tried or ruled out

Nothing was built. Having `init` count the limits would refuse sound ledgers whose members use a hundredth of them, and would miss members that are admitted later.
A common bound with equal shares, as for offers, would close it under new rules. It would let a few members cut the others' ranges, which stops those members' new clients.

## Test

`default_limits_add_up_beyond_the_memory.py` is expected to fail.

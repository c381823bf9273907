# The table of open offers moves under overload

**Status:** fixed. A ledger of 250 million accounts can [still reach its limit on memory](../../decisions/a-blocks-way.md#memory-under-overload).

## How it showed

A count of a replica's live memory, taken to explain why a large ledger had reached its limit, showed the table at 256 MiB, 512 MiB, 1 GiB and 2 GiB within 78 s of overload.

## Cause

An overload delays the answers, so millions of offers stay open. The table had room for two million and then doubled. Every replica copied it at the same block, on the applying thread, and held both copies meanwhile.
By arithmetic, a gibibyte of fresh pages takes 2 to 3 s on those hosts.

## Fix

Once it passes 32 MiB, the table takes room for all that the rules let 10,000 members have open. That is 2.5 GiB of addresses, which cost no memory until they are used. They do count against `RLIMIT_AS` and under strict overcommit.

## Test

`a_backlog_of_answers_moves_no_large_table` counts the bytes that are moved on the way to that bound.

# The first array after a restart ran out of time

**Status:** fixed.

## How it showed

An independent test of the clients found it. At 20 ms from the gateway, a third of 10,000 instant offers from one account were refused as late.

## Cause

Each instruction looked at the known accounts before it waited for its turn, so all read the same account.

## Fix

It looks again in its turn. A connector also lists the member's accounts when it starts, for a bank that pays from many.

## Test

`a_paying_account_is_not_read_for_each_instruction` counts the reads. The script `first_array_after_a_restart_runs_out_of_time` judges by the clock, and is not in CI.

## Cost

Each start lists up to half a million accounts.

# A member passed its limit on ranges

**Status:** fixed.

## How it showed

An independent test of the rules found it. At its limit, a member sent batches of a new payment and a repeat under the next number. It had 204 ranges under a limit of 4.

## Cause

At the limit, a number may start a range if the rest of its batch counts on up to a used number, since that range is gone when the batch ends.
The rule trusted each later request to use its number. A repeated or mistimed id, an answer to an offer and a return that is held back use none.

## Fix

Under rules 3, a later request counts only if it has a number, its id passes the same check that execution will make and is not earlier in the run, it is no return, and it follows no command.

## Test

[`member_passes_its_limit_on_ranges`](../../../check/cases/member_passes_its_limit_on_ranges.py). The model has the same rule.

## Cost

At the limit, a batch that would join a range only through a return, or past a command, is over bound. A ledger of rules 2 keeps the fault until rules 3 are activated.

## What was not chosen, and what is left

Allowing the exception only up to the limit itself would leave one range too many, and would stop a member whose limit was lowered from closing its gaps.

By reading, a full table of ids can still forget a row in the middle of the run, and so hold back a later request of it. That leaves one range too many until the request is sent again.

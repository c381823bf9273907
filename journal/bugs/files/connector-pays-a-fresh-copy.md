# The connector paid a copy of what an earlier release had just paid

**Status:** fixed.

## How it showed

It was a known issue, and the check of the promises reproduced it at the first try. The `file send` of 0.3.0 paid a message and ended. The connector then got a copy with a new `MsgId` and UETR, and paid it too.

## Cause

The connector read that command's payments every 250 ms, and cleared a message by a reading up to 3 s old.

## Fix

All that was acknowledged before a message arrived lies below the claim of its name. So the connector clears the message again after its claims, once it has read up to that height. The reading is local and shared, and it overlaps the read of the ledger's date.

A claimed name used to let a repeat skip the search, and the connector may be killed between its claim and its check. So its claim is of a new kind, `message`, which vouches for nothing. Any run that meets one searches before it sends a row, unless all rows are recorded already.

Messages now wait for the forward reading, so that runs beside the backward one, and no longer in turns with it. JSON has no claims, and waits for neither.

A copy that comes within about 250 ms makes its claims before it is refused. They hold its `MsgId` and its `TxId`, which at first made a later repeat of the original a conflict. Now neither claim counts against rows that were all paid before it.

## What was tried or ruled out

[The connector's page](../../decisions/connector.md#a-copy-that-comes-at-once) has the options and the cost.

## What is left

If the earlier command paid only a part of the original, such a copy's claims still bar the rest, which must then go in a new file.

A copy that arrives while the earlier command is still paying can be missed, as it is by two commands that run together. For this a message arrives at its first attempt, since a repeat is checked only up to that attempt's claim.

## Test

[`connector_pays_a_copy_of_what_was_just_paid`](../../../check/cases/connector_pays_a_copy_of_what_was_just_paid.py), [`connector_claims_a_copy_that_a_repeat_pays`](../../../check/cases/connector_claims_a_copy_that_a_repeat_pays.py) and
[`connector_lets_a_copy_bar_its_original`](../../../check/cases/connector_lets_a_copy_bar_its_original.py).

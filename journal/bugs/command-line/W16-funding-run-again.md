# W16: a funding without a name was paid twice when its command was run again

**Status:** fixed.

## How it showed

`kestrel account issue` without a reference ended as unknown, or was killed. The operator ran it again, and both runs settled. So did two proposals of one order without a reference,
and two runs of `kestrel withdraw`, even under one reference.

## Cause

Each run drew a new number and a new id. Nothing that the user had typed named the funding, so the ledger saw two.

## Fix

- A withdrawal's id is made from its account and reference, as an issue's is.
- A withdrawal and an order to issue are refused without a reference, an id or a number. Both are new in 0.2.0, so no program breaks.
- A plain issue with no name worked in 0.1.0, and still does. The command records it beside its leases before it sends, and deletes the record once it has shown an outcome.
  While a record of a command that has ended remains, an equal command sends nothing, and names the options that finish the first.

| Option for the plain issue | Why not |
|---|---|
| Require a reference | It breaks every script of 0.1.0. |
| Make the id from the account and the amount | A second issue of the same amount would be told "settled", and not be paid. |
| Take the next run for the repeat | The same, if the first was in doubt. |

The record cannot stop a run on another machine. That takes a reference.

At first a command that was given a number took no id from its reference. [The fourth check](../../reviews/fourth-check-of-release-0-2.md) found that, and that a reference holds only while its funding is retained.

## Test

`an_issue_that_is_run_again_after_an_unknown_outcome_is_paid_once`, `a_withdrawal_needs_a_name_and_is_paid_once_under_it` and `a_funding_that_is_proposed_and_approved_twice_is_applied_once`.

## Cost

One sync of a directory for each plain issue.

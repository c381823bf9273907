# W16: a funding without a name was paid twice when its command was run again

**Status:** fixed. Release 0.2.0 fixed it only for one user on one machine.

## How it showed

`kestrel account issue` without a reference ended as unknown, or was killed. The operator ran it again, and both runs settled. So did two proposals of one order without a reference,
and two runs of `kestrel withdraw`, even under one reference.

## Cause

Each run drew a new number and a new id. Nothing that the user had typed named the funding, so the ledger saw two.

## Fix

- A withdrawal's id is made from its account and reference, as an issue's is.
- A withdrawal and an order to issue are refused without a reference, an id or a number. Both are new in 0.2.0, so no program breaks.
- A plain issue with no name worked in 0.1.0, and still did in 0.2.0. The command recorded it beside its leases before it sent, and deleted the record once it had shown an outcome.
  While a record of a command that had ended remained, an equal command sent nothing, and named the options that finish the first.

| Option for the plain issue | Why 0.2.0 did not take it |
|---|---|
| Require a reference | It breaks every script of 0.1.0. |
| Make the id from the account and the amount | A second issue of the same amount would be told "settled", and not be paid. |
| Take the next run for the repeat | The same, if the first was in doubt. |

That choice was wrong. The record cannot stop another user or machine, and an independent test of the known bugs created 14 for an issue of 7 that way.
So since 0.3.0 an issue needs a reference, an id or a number too. The record now serves [transfers, offers and returns](command-invites-a-second-payment.md).

At first a command that was given a number took no id from its reference. [The fourth check](../../reviews/fourth-check-of-release-0-2.md) found that, and that a reference holds only while its funding is retained.

## Test

[`unnamed_issue_is_paid_again_by_another_user.py`](../../../check/cases/unnamed_issue_is_paid_again_by_another_user.py), `an_issue_needs_a_name_and_is_paid_once_under_it`, `a_withdrawal_needs_a_name_and_is_paid_once_under_it` and `a_funding_that_is_proposed_and_approved_twice_is_applied_once`.

## Cost

A script that issues money without a name fails until it is given one.

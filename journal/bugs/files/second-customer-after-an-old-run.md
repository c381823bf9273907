# A second customer is refused after 0.2.0 paid the first

**Status:** fixed, where the amounts differ.

## How it showed

An independent test of the fixes to files found it. A customer's message is refused if 0.2.0 paid another customer's with the same MsgId, payee and reference.

## Cause

Release 0.2.0 left no claim, so its payment looks like this row under an earlier directory.

## Fix

By the [rule](../../decisions/admission-of-files.md), a payment with another amount from another listed customer's account may be that customer's. The command then asks for `--message-id`, and pays the named message.

## What was tried or ruled out

Letting `--message-id` pass whenever the amounts differ would pay a corrected message again after a change of directory. So the directory must now give the old account to a customer who is not in the file.
With equal amounts, the ledger is the same as if the payer had been corrected. That message stays refused, and needs a new MsgId if the statement shows it to be unpaid.

## Test

[`second_customer_is_refused_after_the_previous_release_paid_the_first`](../../../check/cases/second_customer_is_refused_after_the_previous_release_paid_the_first.py) and [`file_in_another_form_is_refused`](../../../check/cases/file_in_another_form_is_refused.py).

# A second customer is refused after 0.2.0 paid the first

**Status:** open.

## How it showed

An independent test of the fixes to files found it. A customer's message is refused if 0.2.0 paid another customer's with the same MsgId, payee and reference.

## Cause

Release 0.2.0 left no claim, so its payment looks like this row under an earlier directory.

## What to do meanwhile

If your records show that it is unpaid, give it a new MsgId.

## What was tried or ruled out

Letting `--message-id` pass when the amounts differ would pay a corrected message again after a change of directory.

## Test

[`second_customer_is_refused_after_the_previous_release_paid_the_first`](../../../check/cases/second_customer_is_refused_after_the_previous_release_paid_the_first.py), which is expected to fail.

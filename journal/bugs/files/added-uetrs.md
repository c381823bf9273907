# A message that gained or lost its UETRs was paid again

**Status:** fixed. [A name now stands for one list of rows](../../decisions/names-of-files.md).

## How it showed

An independent test of the fixes to files found it. A conversion added or dropped UETRs under the same MsgId.

## Cause

A message whose transactions all had their own ids neither made nor read a claim.

## Fix

Every message that moves money claims the kind of id that its first transaction has, under a name made from its MsgId and that transaction's content. That costs one more commit for each message.
Release 0.2.0 makes no claim, so a sample of the rows is sought under the ids that they have without their UETRs. An equal payment since the message's `CreDtTm` refuses it.

## What was tried or ruled out

Binding the MsgId alone would refuse senders that reuse one with new UETRs.

## Test

[`message_with_added_uetrs_is_paid_again`](../../../check/cases/message_with_added_uetrs_is_paid_again.py) and [`file_in_another_form_is_refused`](../../../check/cases/file_in_another_form_is_refused.py).

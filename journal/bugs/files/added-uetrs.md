# A message that gained or lost its UETRs was paid again

**Status:** partly fixed. The claim covers the first transaction, and 0.2.0 makes none.

## How it showed

An independent test of the fixes to files found it. A conversion added or dropped UETRs under the same MsgId.

## Cause

A message whose transactions all had their own ids neither made nor read a claim.

## Fix

Every message that moves money claims the kind of id that its first transaction has, under a name made from its MsgId and that transaction's content. That costs one more commit for each message.

## What was tried or ruled out

Binding the MsgId alone would refuse senders that reuse one with new UETRs.

## Test

[`message_with_added_uetrs_is_paid_again`](../../../check/cases/message_with_added_uetrs_is_paid_again.py).

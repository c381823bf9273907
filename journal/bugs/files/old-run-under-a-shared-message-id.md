# A run of 0.2.0 under a shared MsgId could not be finished

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. Release 0.2.0 began one customer's message, and another customer's then claimed its MsgId. The first was refused even with `--message-id`. The manual advised a new MsgId, which paid its first row again.

## Cause

A renamed message was refused if any of its ids was in use, even one that holds the customer's own account.

## Fix

A record counts as the message's own if it equals the row, its id holds the customer's own account, and it precedes the other message's claim. Any other record still refuses the message. The manual now advises a new MsgId only for the unpaid rows.

## What was tried or ruled out

Accepting later records too would admit a claimed message that has lost its first group and had a row corrected, and would pay that row again.

## Test

[`old_run_under_a_shared_message_id_is_stuck_or_paid_again`](../../../check/cases/old_run_under_a_shared_message_id_is_stuck_or_paid_again.py).

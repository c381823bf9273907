# A second customer's file was called settled and not paid

**Status:** fixed.

## How it showed

An independent test of payment files found it. Two customers behind one settlement account chose one MsgId, and paid one club the same fee.

## Cause

Their rows had equal ids and equal operations.

## Fix

The [claim](../../decisions/claims-of-files.md) holds the parties as written, so the second file is refused. It needs a new MsgId, since [renaming](renamed-messages.md) changes no id. A row that was recorded before both its claim and its file is reported as in doubt. Customers who share a MsgId need `--message-id` even if their rows differ.

## What was tried or ruled out

At first any message that differed could be renamed, which paid a corrected one again. A claim now holds its first payer, and a new name is claimed too.

## Test

[`second_customers_file_is_called_settled_and_not_paid`](../../../check/cases/second_customers_file_is_called_settled_and_not_paid.py) and [`corrected_file_is_paid_again`](../../../check/cases/corrected_file_is_paid_again.py).

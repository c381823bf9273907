# A renamed message was paid again

**Status:** fixed.

## How it showed

An independent test of the fixes to files found it. The command advised `--message-id`, or none, and then paid again. The message had lost its first group, or 0.2.0 had paid it, or the other customer's message was past retention.

## Cause

The [fix of shared message ids](shared-message-id.md) made a renamed message's ids from its new name. So every wrong guess about whose message it was paid twice.

## Fix

A new name names only the claim, and changes no id. A renamed message is refused if an id of its new rows is in use, which takes a search for each. So two customers behind one settlement account who have an equal row need two MsgIds.
Renaming also records that the MsgId is shared. Runs that begin after that claim each row from a settlement account, so that one customer's payment is not reported as the other's. A run that is already sending makes no such claims.

## What was tried or ruled out

A claim for each payer would have mended two of the three cases, but 0.2.0 knows no new name, and would still pay again. Renaming cannot be dropped, since 0.2.0 pays two customers who share a MsgId.

## Test

[`message_less_its_first_group_is_renamed_and_paid_again`](../../../check/cases/message_less_its_first_group_is_renamed_and_paid_again.py) and [`renamed_message_that_the_previous_release_paid_is_paid_again`](../../../check/cases/renamed_message_that_the_previous_release_paid_is_paid_again.py) and [`renamed_message_is_paid_again_once_the_other_is_past_retention`](../../../check/cases/renamed_message_is_paid_again_once_the_other_is_past_retention.py).

# A group's status was passed over

**Status:** fixed.

## How it showed

An independent test of payment files found it. A pacs.002 that accepted a group exited with 0 and accepted nothing. A group's reason reached the payer as MS03.

## Cause

Only listed transactions were read.

## Fix

A transaction takes its own group's status and reason. A status that shows itself to cover unlisted transactions refuses the file, since the ledger does not know which offers made up a message.

## Test

[`group_status_is_passed_over`](../../../check/cases/group_status_is_passed_over.py) and `a_groups_status_must_cover_only_what_is_listed`.

# No feed showed that the operator had released a hold

**Status:** fixed under rules 3. Rules 2 [end by themselves](../../decisions/end-of-rules-2.md).

## How it showed

An independent test of the known issues released a member's hold as the operator. The member's feed never showed an end, so its books kept the money reserved.

## Cause

The command removed the hold's row and made no event. The request is the operator's, so it is not in the member's feed either.

## Fix

The command ends the hold's lifetime. No read shows the hold from then on, and its member has nothing recorded until the next block has expired it in the ordinary way. Clients of 0.2.0 know that event. The cost is that the account shows the money as held for one more block.

## What was tried or ruled out

An event in the command's own block was ruled out. Expiries are documented to take effect before their block's requests, so a hold that was made in that block would seem to end before it began. A batch of such commands could also pass the bound on a block's expiries.

## Test

[`operators_release_of_a_hold_is_in_no_feed`](../../../check/cases/operators_release_of_a_hold_is_in_no_feed.py), `a_hold_that_the_operator_releases_cannot_be_paid_and_its_member_is_told`.

# A suspended member's open offers still paid

**Status:** fixed under rules 3. Rules 2 [end by themselves](../../decisions/end-of-rules-2.md).

## How it showed

An independent test of the rules offered a whole account for an hour, suspended its member and accepted the offer. The account was emptied, so a thief's offers outlasted the documented remedy.

## Cause

An acceptance looked only at the two accounts.

## Fix

An acceptance cancels the offer while its payer is suspended, as it does if the paying account is frozen. Clients of 0.2.0 know that end. The cost is that a suspension also cancels honest offers that are accepted during it. Under rules 2, block the member's debits as well.

## What was tried or ruled out

An offer's row names neither its key nor its client, so revoking or retiring those cannot end it. Keep the member suspended until the thief's offers have ended, which takes at most an hour.

## Test

[`suspended_member_still_pays_its_offers`](../../../check/cases/suspended_member_still_pays_its_offers.py), `an_offer_is_cancelled_if_it_is_accepted_while_its_payer_is_suspended`.

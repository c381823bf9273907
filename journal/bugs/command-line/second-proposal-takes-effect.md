# A second proposal of an order took effect again

**Status:** fixed.

## How it showed

An independent test of the known issues proposed one overdraft twice, submitted the first order, and took the overdraft back. The second order put it in force again.

## Cause

Each proposal takes a new client number, and nothing related the two.

## Fix

An order that changes settings is numbered from the height after its proposal, which its approvers sign. `order submit` reads the operator's feed from there, and sends nothing if the same change has settled. A later proposal of it passes.
That costs a read of the feed, and two equal changes can no longer be approved ahead. The check is the command's own. It does not cover orders that 0.2.0 proposed, other programs, or history that is past retention.

## What was tried or ruled out

A client number that is made from the commands would let the ledger itself refuse the second order. But a stolen key could then compute the number of the order that revokes it, and use it first. A new field in the order's file would not be signed, and 0.2.0 would refuse it.

## Test

[`second_proposal_of_an_order_takes_effect_again`](../../../check/cases/second_proposal_of_an_order_takes_effect_again.py), [`order_for_a_setting_can_be_proposed_anew`](../../../check/cases/order_for_a_setting_can_be_proposed_anew.py).
[`second_proposal_by_the_previous_release_takes_effect.py`](../../../check/cases/second_proposal_by_the_previous_release_takes_effect.py) shows the order that 0.2.0 proposed, and is expected to fail.

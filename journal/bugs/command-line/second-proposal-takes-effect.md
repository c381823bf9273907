# A second proposal of an order took effect again

**Status:** fixed in part.

## How it showed

An independent test of the known issues proposed one overdraft twice, submitted the first order, and took the overdraft back. The second order put it in force again.

## Cause

Each proposal takes a new client number, and nothing related the two.

## Fix

An order that changes settings is numbered from the height after its proposal, which its approvers sign. `order submit` reads the operator's feed from there, and sends nothing if the same change has settled. A later proposal of it passes.
That costs a read of the feed, and two equal changes can no longer be approved ahead. The check is the command's own. It does not cover other programs, or history that is past retention.

An order of 0.2.0 is numbered from 1, so the command dates it 72 hours before its expiry, which is the default lifetime. It finds that height by a search of the headers.
With a shorter `--valid-hours`, a slow clock at the proposer, or an equal change in the second of its proposal, a sound order can be refused. The error says to propose it with this release.

A longer lifetime is not covered. An order for 168 hours has the same fields as one for 72 that is proposed four days later. A change between those moments must bar the first and not the second.

## What was tried or ruled out

A client number that is made from the commands would let the ledger itself refuse the second order. But a stolen key could then compute the number of the order that revokes it, and use it first. A new field in the order's file would not be signed, and 0.2.0 would refuse it.

## Test

[`second_proposal_of_an_order_takes_effect_again`](../../../check/cases/second_proposal_of_an_order_takes_effect_again.py), [`order_for_a_setting_can_be_proposed_anew`](../../../check/cases/order_for_a_setting_can_be_proposed_anew.py).
[`second_proposal_by_the_previous_release_takes_effect.py`](../../../check/cases/second_proposal_by_the_previous_release_takes_effect.py) and `previous_release_can_propose_a_setting_anew.py` cover the orders of 0.2.0. `long_lived_second_proposal_takes_effect.py` is expected to fail.

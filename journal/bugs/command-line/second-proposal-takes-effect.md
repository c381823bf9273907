# A second proposal of an order took effect again

**Status:** fixed.

## How it showed

An independent test of the known issues proposed one overdraft twice, submitted the first order, and took the overdraft back. The second order put it in force again.

## Cause

Each proposal takes a new client number, and nothing related the two.

## The first fix

An order that changes settings is numbered from the height after its proposal, which its approvers sign. `order submit` reads the operator's feed from there, and sends nothing if the same change has settled. A later proposal of it passes.
That costs a read of the feed, and two equal changes can no longer be approved ahead. The check is the command's own. It does not cover orders that 0.2.0 proposed, other programs, or history that is past retention.

## What was tried or ruled out

A client number that is made from the commands would let the ledger itself refuse the second order. But a stolen key could then compute the number of the order that revokes it, and use it first. A new field in the order's file would not be signed, and 0.2.0 would refuse it.

## Test

[`second_proposal_of_an_order_takes_effect_again`](../../../check/cases/second_proposal_of_an_order_takes_effect_again.py), [`order_for_a_setting_can_be_proposed_anew`](../../../check/cases/order_for_a_setting_can_be_proposed_anew.py).

## An attempt for the orders of 0.2.0

Those are numbered from 1, so the command was made to date them 72 hours before their expiry, which is the default lifetime. The case then held. But an independent test stopped three sound orders, each of which now has a case:

- The last of four that were approved ahead, which was to end an overdraft: `previous_releases_order_that_ends_a_second_overdraft_is_refused.py`.
- One with `--valid-hours 24`: `short_lived_order_that_ends_an_overdraft_is_refused.py`. A slow clock at the proposer did the same.
- One whose search met a gap in the history: `gap_below_its_proposal_stops_an_order.py`.

The change was undone, since a refused order can leave credit in force just as a repeated one can. An order for 24 hours has the same fields as one for 72 that was proposed two days before it.
A change between those moments must bar the second and not the first, so no rule is right for both.

## The fix of 0.4.0

The option that was ruled out above was taken after all, for settings alone. Their client number is the hash of their commands, and their number is that client's next. Equal proposals are then one request, whoever submits them,
and no history is searched. Revocations keep random numbers, so a thief cannot use up the order that ejects it. One who guesses a setting can force a new proposal, and `--again` then gives a random number.

The hash alone has a fault that a review of the design found. Of four orders that are approved ahead, for 500, 0, 700 and 0, the last is the second. It would be told "settled" while 700 stays in force.

| Option | Result |
|---|---|
| Tell the twin from a repeat by the expiry that its approvers signed | Not built. Two proposals in one second are the same bytes. |
| Hash only the kind and the account | Not built. A grant and its end could no longer be approved ahead. |
| Read the setting, and fail if an order that was decided earlier is no longer in force | Chosen. The true repeat of an order that was since taken back fails too, which is harmless. |

Release 0.3.0 applied all four, since heights showed that a contrary order was proposed between the two. Now the last needs `--again`. That is the price of a check that the ledger makes.

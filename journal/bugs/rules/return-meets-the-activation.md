# A return that meets the activation of rules 5 is barred by its own claim

**Status:** fixed.

## How it showed

A test of the [second ids](../../decisions/aliases.md#one-rule-for-the-ledger) had a library return payments while the operator activated rules 5. Some returns were conflicts, at every later attempt too.

## Cause

The return's claim had taken its second id under rules 4, which write no pair to say for whom. A repeated claim is answered from the history, so it never wrote one either.

## Fix

Under rules 5, each id that a return, a notice or a claim for one takes gets a mark if it could be another way's second id, which is one more row of the table. A return or a notice is barred only by a marked id. The gateway's search of the history covers the older ones.
Release 0.4.0's connector makes no claims, so any id still bars it.

The marks take a library's return from about nine rows of the table to about thirteen. A payment takes none, and neither does a return under a UUID with no claims. A rival from before rules 5 that is also past retention no longer bars a return that makes no claims, as under rules 4.

## What was tried or ruled out

| Option | Result |
|---|---|
| Tell a row's age from its slot | Not built. The table is a ring that grows in the middle. |
| The gateway says in the annex that the claim is the request's own | Not built. A batch that is searched under rules 4 and executed under rules 5 would still be a conflict once. |
| The library takes the pair itself after a conflict | Not built. Every way of sending in both clients would need it. |

## Test

`return_that_meets_the_activation_bars_itself.py` holds, and `a_claim_from_before_rules_5_does_not_bar_its_own_notice` has the rule.

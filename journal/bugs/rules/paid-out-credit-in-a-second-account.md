# A credit that rules 4 left in a second account is spent

**Status:** fixed.

## How it showed

A test of the settlement rules swept a net credit into a second account under rules 4, had it paid out against the first, and made the currency prefunded. Under rules 5 the member then paid that credit to another, which withdrew it.

## Cause

A payment looks only at its own account. Rules 5 refuse such a change of model, but took over what rules 4 had left.

## Fix

The first block of rules 5 pools the accounts of each prefunded position that has one beyond its overdraft. The member can then pay others only what they have available together. [The decision](../../decisions/settlement-invariants.md#what-rules-4-left) has the options.

That block reads every account once, if money has ever left a prefunded currency. While a pool lasts, each close reads its member's accounts.

## Test

`credit_that_rules_4_left_in_a_second_account_is_spent.py` holds. `a_credit_that_rules_4_have_paid_out_cannot_be_spent_from_a_second_account` also passes through a snapshot and a restore, and the random walks have the invariant `PaidOutCreditIsNotSpent`.

# A change to prefunded forgot the debt of a credit that was paid out

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** A settlement took one account below its overdraft, because the credit was spent or lay in a second account. After the change, a close cleared that debt, or the second account was spent again.

**Cause:** The change looked only at the last close, and read no account.

**Fix:** It needs every account within its overdraft, counting what it holds. See [the decision](../../decisions/settlement-invariants.md).

**Test:** `change_to_prefunded_clears_the_debt_of_a_spent_credit.py`, `settled_credit_stays_in_a_second_account_and_is_spent_again.py`, and the explorer.

**Cost:** The change reads every account once.

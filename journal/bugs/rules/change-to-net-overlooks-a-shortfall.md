# A change to net overlooked a withdrawn credit behind an overdraft

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** A member withdrew a credit and paid as much from its overdraft. The currency became net, and no net debit covered its balance of -25,000.

**Cause:** The check compared only the day's net credit with the balance.

**Fix:** No member's balances and net debit may sum to less than zero. See [the decision](../../decisions/settlement-invariants.md).

**Test:** `change_to_net_overlooks_a_withdrawn_credit_behind_an_overdraft.py`, and the explorer.

**Cost:** An overdraft from an earlier day must be repaid before the change.

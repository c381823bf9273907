# The remedy for a currency with no model invited a second payout

**Status:** fixed.

**Found by:** reading the clearing guide.

**How it showed:** It said to move each balance to match the recorded settlements. The obvious way to lower one was a withdrawal, which asks the operator to pay it out.

**Cause:** The guide named no way.

**Fix:** While the currency is prefunded, the creditors transfer the sums back to the debtors, and a close clears those net debits. No money leaves the ledger.

**Test:** `rules_5_meet_the_debts_of_rules_4.py` follows the guide.

**Cost:** None.

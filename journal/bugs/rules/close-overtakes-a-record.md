# A close overtook the record of a payout

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** A creditor was paid at the central bank and spent the same credit. After the next close, the record was refused under both dates.

**Cause:** A position with no record carried over, whether or not it had been paid.

**Fix:** The close is refused until each position has a record, which may say that nothing was paid. See [the decision](../../decisions/settlement-invariants.md).

**Test:** `close_overtakes_the_record_of_a_payout.py`, `a_close_waits_for_the_record_of_each_net_position`, and the explorer.

**Cost:** A position that stays unpaid takes one command a day.

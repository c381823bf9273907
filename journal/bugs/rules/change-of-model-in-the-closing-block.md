# A change of model in the closing block wiped the day's debts

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** A close and a change to prefunded in one batch both settled, and the net debits were cleared unpaid.

**Cause:** The change was judged by the close before, since the books open anew only at the end of the block.

**Fix:** A change that follows a close in its block is refused as `close_in_progress`.

**Test:** `change_of_model_in_the_closing_block_wipes_the_days_debts.py`, and the explorer.

**Cost:** None.

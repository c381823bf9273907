# A prefunded close freed no cap beside an unlimited overdraft

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** With one overdraft near 2^63, each close settled and left the net debits, so a member at its cap could pay nobody.

**Cause:** Clearing a position took room from the currency's bound against overflow, and was skipped if there was none.

**Fix:** Clearing needs no room: a net debit that starts from zero stays within the present money and credit. Only their growth could overflow it, so the close may leave the room below zero, and nothing grows until there is some again. The close then recounts what balances still reflect, and an overdraft can always be cut.

**Test:** `prefunded_close_frees_no_cap_beside_an_unlimited_overdraft.py`, `a_prefunded_close_frees_the_caps_although_the_currency_has_no_room`, and the explorer with amounts near 2^63.

**Cost:** None. Such a currency already had each close read every account.

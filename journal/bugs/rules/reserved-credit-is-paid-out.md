# A credit that backed a reservation was paid out

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a check of the operator's tools.

**How it showed:** A member with a cap of zero reserved a credit before the close, was paid it at the central bank, and ended 25,000 in debt.

**Cause:** The open day's credit offset reservations, which outlast the day.

**Fix:** In a net currency, reservations must fit the cap by themselves. A close or a change to net is refused if older ones do not. See [the decision](../../decisions/settlement-invariants.md) for what else was considered.

**Test:** `reserved_credit_is_paid_out_twice_past_the_cap.py`, `rules_5_meet_the_debts_of_rules_4.py`, and the explorer.

**Cost:** A member with a cap of zero makes no offers or holds in a net currency.

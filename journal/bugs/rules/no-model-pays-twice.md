# K4: A credit was settled and withdrawn too, in a currency with no model

**Status:** fixed. Rules 4 keep their verdicts.

**Found by:** a review of the stated limits.

**How it showed:** On a ledger from a plain `kestrel init`, a payout of 25,000 was recorded, and its payee then withdrew the same money.

**Cause:** `RecordSettlement` moved no balance, and was taken whenever the currency had no model.

**Fix:** Rules 5 refuse it. The first model may be net after the close, so a payment that was made can still be recorded. See [the decision](../../decisions/settlement-invariants.md).

**Test:** `new_ledger_lets_a_settled_credit_be_withdrawn_too.py`, and `nothing_is_settled_until_the_currency_is_net_and_that_can_be_chosen_late`.

**Cost:** A program that records settlements must choose net, and send `SettleNet`.

# The operator's feed asked it to pay out its own settlement

**Status:** fixed.

**Found by:** a review of the rules about money, with a random walk over one replica.

**How it showed:** The net settlement of the operator's fee account was a `withdrawn` event in its feed, which is an instruction to pay.

**Cause:** A payout was kept from the operator by naming the member as its payee. For member 0 that changed nothing.

**Fix:** A payout has its own kind of event, which the operator never reads. The API still calls it `withdrawn`. Neither the stored bytes nor any hash holds the kind, so this also covers old blocks.

**Test:** `operators_feed_asks_to_pay_out_its_own_settlement.py`, and the explorer.

**Cost:** None. A replica of 0.4.0 still serves the event.

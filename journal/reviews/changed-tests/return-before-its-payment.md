# A return that is ordered before its payment

**Status:** withdrawn. [The ledger was fixed](../../decisions/returns.md#a-search-that-goes-out-of-date), and the check is as strict as it was before.

**Summary:** For a while, the outside check's model accepted `unknown_payment` for a return that was first ordered in an earlier block than its payment.

`outside-faults` and `outside-spread` both failed on `5e516fa2`. In both records a payee returned an offer that it had not yet been told was accepted.

| Seed | The return is over bound | The offer is accepted | The return is refused |
|---|---|---|---|
| 1 | block 8581 | 8600 | 8601 |
| 2 | block 8494 | 8503 | 8509 |

[The rules](../../../docs/rules.md#returns) already said that the gateway looks again after the first ordering, and orders the batch once more.
That search cannot see a payment that settles after it. The model judged the refusal as if the search were made at the second ordering.
The table in `docs/returns.md` said only "did not settle", with no moment, and now names the moment.

No limit, timing, workload or seed changed. `check/tests/test_returns.py` shows that the refusal still breaks the rule if the payment is in the block of the first ordering or an earlier one, or if that return was never over bound.

Execution could not close this window without a record of each recently settled payment, accepted offers included. [The decision](../../decisions/returns.md) says why it does not ask the table of ids.

## A second reader's verdict

The excuse is gone from the model, and the log that it excused must now be rejected. So the check is as strict as at first.

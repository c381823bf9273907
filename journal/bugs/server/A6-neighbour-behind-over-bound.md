# A6: A number next to a used one is stopped behind one that is over bound

**Status:** stated limit. No fix can keep both the limit and the batch's order.

## How it showed

The [check of the promises](../../../check/promise-list.md) found P55 broken: "a number next to a used one is never stopped". A member at its limit on ranges has used 10, and sends 15 and 11 in one batch.
Both are over bound, although 11 needs no range. Nothing is lost, and no answer is wrong.

## Cause

The fix to [W12](W12-batch-order.md) keeps P13, that a batch is executed in order. So every unused number after one that is over bound is over bound too.

## Why no fix is possible

15 would start a range, and the ledger can do only these things with the batch.

| 15 | 11 | What breaks |
|---|---|---|
| recorded, whether settled or refused | recorded | The limit, which is the first half of P55. A member could repeat such batches, and take memory without bound. |
| to be sent again | recorded | P13. 11 is decided before 15. If 15 is a hold and 11 its confirmation, the confirmation is refused for good and the hold then settles, as in W12. |
| refused for good, but not recorded | recorded | The finality of a refusal. Nothing remembers it, so a retry of 15 may settle. |
| to be sent again | to be sent again | The second half of P55. |

The last does the least harm, and the sender can avoid it: 11 passes if it stands first, or in a batch of its own. The Rust client and the minimal client split such a batch themselves. A batch that a caller gives to the Python client keeps its order.

## Test

Expected to fail: `limits::a_number_next_to_a_used_one_is_never_stopped` in `crates/ledger/tests/ledger`. The test before it demands the opposite of the same batch.

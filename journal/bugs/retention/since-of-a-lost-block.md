# A payment that a restore lost could not be sent again with its `since`

**Status:** fixed. The gateway now lowers such a `since` itself: see [the decision](../../decisions/ids-new-only-if-shown.md).

## How it showed

An independent test of payment ids restored a backup, and sent a lost payment again as the manual said. It was `invalid`, with no way on. Release 0.2.0 paid it.

## Cause

[A `since` above the ledger is now refused](since-above-the-ledger.md), and the saved height was that of a lost block. The manual demanded the same `since` in every attempt.

## Fix

The error and the manual say to save the last height that was kept in its place, and never to go back.

The gateway cannot lower it for the sender. The payment would be recorded below the `since` that the sender still has, and a repeat would be paid again once the ledger had passed that height.

It costs a step after a restore or a recovery. If one process lowers its `since`, and another keeps the lost one and does not name the old timeline, the id can still be paid twice.

## Test

[`lost_payment_with_its_since_cannot_be_sent_again`](../../../check/cases/lost_payment_with_its_since_cannot_be_sent_again.py) follows the advice after a restore, and sees one payment. A recovery was not run.
[`lost_since_of_another_process_pays_an_id_twice.py`](../../../check/cases/lost_since_of_another_process_pays_an_id_twice.py) showed a second payment once the floor had passed the first, and now holds.

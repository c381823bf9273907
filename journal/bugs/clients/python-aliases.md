# Python's first check of aliases had gaps, and barred sound payments

**Status:** fixed.

## How it showed

An independent test of that check found it, before any release. Python paid again what a connector of 0.4.0 had paid below the floor, and sent a recall twice in a long batch or a race. It refused `payment_id_of` of an earlier payment's UUID, and never paid a long batch under a low limit on its rate.

## Cause

A lookup that was too old counted as empty, and notices were never claimed. The hash of a UUID was taken for that UUID's instruction. Each retry spent the member's rate on its claims again.

## Fix

An alias that `since` does not rule out is claimed, and so is that of a notice with a text. The hash of a UUID is a new id. A repeat of a long batch looks its claims up.

## Test

[`python_pays_again_what_a_connector_paid_below_the_floor`](../../../check/cases/python_pays_again_what_a_connector_paid_below_the_floor.py), [`long_python_batch_repeats_a_connectors_recalls`](../../../check/cases/long_python_batch_repeats_a_connectors_recalls.py), [`recall_that_python_and_the_connector_send_together_arrives_twice`](../../../check/cases/recall_that_python_and_the_connector_send_together_arrives_twice.py), [`python_refuses_an_id_that_is_made_from_another_id`](../../../check/cases/python_refuses_an_id_that_is_made_from_another_id.py).
The script `python_batch_never_pays_under_a_rate_limit` waits for a minute, and is not in CI.

## Cost

A repeat of a long batch takes a read for each id.

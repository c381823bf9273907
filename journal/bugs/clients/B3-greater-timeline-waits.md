# B3: A payment waited for a timeline that had ended

**Status:** fixed.

## How it showed

A logbook's payment was on its way during a second recovery, which drew a smaller name than the first. The cluster served, but the payment ended as unknown at its deadline. With the names the other way round it settled.
This was run with the Python client. In the timed simulation, such a batch also sent the Rust client from gateway to gateway, and its other payments took up to 242 ms in place of 83.

## Cause

Since the repair of [J1](../../reviews/review-of-the-fence.md#repairs), a gateway gives a retryable answer to a greater name. The client retries by itself, so the logbook never asks for the timeline again.
With no deadline it would wait for ever. By reading, a binding that waits so holds up every payment of a Rust logbook.

## Fix

A gateway no longer asks which name is the greater. If it serves, it is in touch with a majority, so its own timeline is the present one and it calls any other name invalid. The logbook then checks its file and sends again.
If it does not serve, it may be the one that lags, and it sends the client to another replica.

## Test

`payment_waits_for_a_timeline_that_has_ended.py` in `check/cases`, and `only_a_gateway_that_serves_says_that_a_timeline_has_ended` in `crates/admission`.

## Cost

If a majority of old replicas still serves beside a recovered cluster, a batch of the new timeline that reaches them is told `invalid`, where it was sent elsewhere. That error says nothing of earlier attempts.

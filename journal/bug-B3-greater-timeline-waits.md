# B3: A payment waited for a timeline that had ended

## How it showed

A logbook's payment was on its way during a second recovery, which drew a smaller name than the first. The cluster served, but the payment ended as unknown at its deadline. With the names the other way round it settled.
This was run with the Python client. In the timed simulation, such a batch also sent the Rust client from gateway to gateway, and its other payments took up to 242 ms in place of 83.

## Cause

Since the repair of [J1](review-of-the-fence.md#repairs), a gateway gives a retryable answer to a greater name. The client retries by itself, so the logbook never asks for the timeline again.
With no deadline it would wait for ever. By reading, a binding that waits so holds up every payment of a Rust logbook.

## Still open

A gateway could call every other name invalid. Both logbooks then ask for the timeline, but they would have to send again if it has not changed, since the gateway may be the one that lags.

## Test

`payment_waits_for_a_timeline_that_has_ended.py` in `check/cases`, which is expected to fail.

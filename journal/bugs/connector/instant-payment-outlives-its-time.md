# An instant payment can settle after its time is up

**Status:** fixed, from rules 5 on.

## How it showed

Independent tests of the connector and against outside specifications found two ways. In both, the payer's bank may already have told its customer that the payment failed.

1. The ledger is out of reach while the message is under way. An offer with 3 s left was first made 5.5 s after its time was up, and was accepted.
2. A SEPA Instant payment was accepted after 12 s. By public reports of the rulebook of 2025, that scheme's time-out is 7 s, and the payer must be refunded at 10 s.

## Cause

1. `Run::carry` works out the time that is left once, before any wait or retry. The ledger counts a lifetime from the offer's block.
2. `INSTANT_LIFETIME_MS` is 20 s for every scheme. With `lifetime-ms`, the time no longer counts from `AccptncDtTm`.

## Fix

The time that is left is now worked out again just before the offer is sent, after its claims and after any wait for a replica. An offer that is late by then is refused with AB05.

That left a request which was already on its way, and an offer that was open during a blackout, which no lifetime counts. So from rules 5 on the offer names a [deadline](../../decisions/deadlines-of-offers.md). A message whose service level is SEPA has 7 s.

## Test

[`instant_payment_is_offered_after_its_time_is_up`](../../../check/cases/instant_payment_is_offered_after_its_time_is_up.py) and [`sepa_instant_payment_settles_after_its_time_out`](../../../check/cases/sepa_instant_payment_settles_after_its_time_out.py) hold. So do [`instant_payment_that_a_paused_replica_holds_is_offered_late`](../../../check/cases/instant_payment_that_a_paused_replica_holds_is_offered_late.py) and [`instant_payment_is_accepted_after_a_blackout`](../../../check/cases/instant_payment_is_accepted_after_a_blackout.py), which fail under rules 4.
[`instant_payment_is_refused_for_a_slow_clock`](../../../check/cases/instant_payment_is_refused_for_a_slow_clock.py) guards the other side.

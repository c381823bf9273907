# Later requests overtook one that was mistimed, or held back under a retired client

**Status:** fixed under rules 3. Rules 2 [end by themselves](../../decisions/end-of-rules-2.md).

## How it showed

An independent test of a record under faults paused a gateway for 48 s. A batch's funding was mistimed, and the payment behind it was refused for want of funds. A test of the rules retired client 0, and a transfer took the money of a return before it.

## Cause

Only `over_bound` stopped the rest of a batch. It did so through the variable that also held the client's retirement, which a request without a number ignores.

## Fix

Under rules 3, execution keeps the verdict that stops a batch apart from what bars its sender. After a mistimed request, the rest is mistimed too. Were it over bound, released clients would send it again at once, without the first.

Blocks of rules 2 must execute as in 0.2.0, so both bugs last until rules 3 are active.

## Test

[`mistimed_payment_reverses_a_batch.py`](../../../check/cases/mistimed_payment_reverses_a_batch.py), [`retired_client_zero_reorders_a_batch.py`](../../../check/cases/retired_client_zero_reorders_a_batch.py). The reference model and [the outside check](../../reviews/changed-tests/mistimed-is-not-invalid.md) have the rule too.

## Cost

The Rust client gathers calls into one batch, so one mistimed call can leave those behind it unknown.

# A reader from `now` skipped payments

**Status:** fixed.

## How it showed

A check against the standard and common clients found it. Two common libraries reconnected with `cursor=now` and no `Last-Event-ID`, and never heard of what had come in between.

## Cause

A quiet stream gave its position only as an `id` with no `data`, which they drop.

## Fix

A stream from `now` begins with a `cursor` event, and sends no byte before that. A quiet stream has one every five seconds. Its data is `{}`. The bare `id` stays, and `follow=false` has no such event, so that a program which takes the last event gets a payment.

## Test

[`event_source_from_now_skips_payments`](../../../check/cases/event_source_from_now_skips_payments.py), which reads as those libraries do.

## Cost

A hub must ignore the event, as the manual has always asked.

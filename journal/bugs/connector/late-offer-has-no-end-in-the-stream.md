# An offer that is refused as late has no end in the stream

**Status:** fixed.

## How it showed

An independent test that connected a bank's hub found it. After an outage of over 20 s, only the answers told of AB05. A hub that frees its customers' money from the stream, as the manual says, holds it for ever.

## Cause

`Inbox::own` skips every transfer of nothing, and the claim of a late offer is one.

## Fix

The claim now has the offer's terms and names as its details, and the stream makes `outgoing.refused` of those. A first try gave the event only an id. That broke a hub which reads the amount and the reference of every end, as the manual allows. So a claim of an earlier release, which has no details, still has no event.

## Test

[`late_offer_has_no_end_in_the_stream`](../../../check/cases/late_offer_has_no_end_in_the_stream.py).

## Cost

None.

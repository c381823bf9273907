# An offer that is refused as late has no end in the stream

**Status:** open.

## How it showed

An independent test that connected a bank's hub found it. After an outage of over 20 s, only the answers told of AB05. A hub that frees its customers' money from the stream, as the manual says, holds it for ever.

## Cause

`Inbox::own` skips every transfer of nothing, and the claim of a late offer is one.

## Fix

None yet. It should test for `claim::is_of_late_offer`, as `standing` does, and write `outgoing.refused`.

## Test

[`late_offer_has_no_end_in_the_stream`](../../../check/cases/late_offer_has_no_end_in_the_stream.py) is expected to fail.

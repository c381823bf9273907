# A retired logbook called a name refused that its copy had paid

**Status:** fixed.

## How it showed

The logbook's random stories found it once they drew refusals. A name was refused, a recovery lost that, and a copy of the file paid the name under another number.
Once the operator had retired the client number, the first file reported its refusal again, which is a licence to pay under a new name.

## Cause

A refusal in the file stands only while the checksums show that no copy has paid. A retirement hides them, and the logbook took that for agreement.

## Fix

After a recovery, both clients report the refusal of a retired number only if the ledger still has it. Otherwise they say that the payment may have been made, as they already did past retention.

## Test

`a_retirement_does_not_hide_that_a_copy_has_paid_a_refused_name`, in both clients.

## Cost

A sole holder gets that answer too, and must look in the feed.

# The status of an enquiry or a cover ended an offer

**Status:** fixed.

## How it showed

An independent test of the clients and files sent a pacs.002 about a pacs.028 and a pacs.009. Each ended the offer that had its UETR.

## Cause

The reader listed the messages that cannot be answered, and lacked those.

## Fix

Of the `pacs` and `camt` messages, only a pacs.008 can be answered.

## Test

`check/cases/status_of_another_kind_of_message_ends_an_offer.py`.

## Cost

None.

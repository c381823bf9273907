# A message was paid without its parties, with only a warning

**Status:** fixed. A gateway of release 0.3.0 still drops the details of an unsigned request, which only that release could change.

## How it showed

An audit of the known issues found it. Before rules 4 a pacs.008 or a pain.001 settled with only its references, so the payee's bank could not tell whom to credit. Nothing can add the details later.

## Cause

Messages were exempt from the refusal that CSV and JSON get, so that the manual of 0.3.0 would keep working.

## Fix

The exemption is gone. Such a message needs `--without-details`, unless all its transactions are recorded.

## Test

[`message_is_paid_without_its_details`](../../../check/cases/message_is_paid_without_its_details.py).

## Cost

A script or a hub that sends messages to a ledger of rules 3 must give that option.

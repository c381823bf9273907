# Notices about an offer stopped its payee's stream

**Status:** fixed.

## How it showed

A check of the connector on real processes found it. After a million notices about one offer, a restarted connector never got past that offer's end.

## Cause

The search for the offer's names read every notice, a hundred at a time, and dropped them afterwards. No attempt had the time for that.

## Fix

A payment comes before all that is said about it. So a lookup with a payer reads one page that takes notices, and stops. `Client::payment` does so too. A search without notices now skips them before it builds a page.

## Test

`notices_about_an_offer_cost_its_lookups_nothing` in [`inbox.rs`](../../../crates/cli/tests/client/inbox.rs) counts the searches. The script `notices_about_an_offer_stop_its_payees_stream` holds, and is too heavy for CI.

## Cost

A lookup with no payer, or of an end that lies behind the notices, still passes over all their blocks.

# K13: An id without `since` was paid again past retention

**Status:** fixed.

## How it showed

It was a known issue, and independent tests reproduced it. A payment was paid twice, a funding issued money twice, and an offer was made again as it ended.

## Cause

The gateway compared the start of its history only with a `since` that was given. With none, an id that it could not search for counted as new.

## Fix

No `since` now means zero. While the ledger's table has forgotten nothing, the gateway leaves the whole search to it. Otherwise it marks the id as a repeat, which gets its first outcome or is too old.
A request with a number is exempt, unless it is an order or a funding with a reference. This needs no new rules, and holds once the last gateway is upgraded.

It costs availability: once the floor has risen and the table has forgotten an id, a new id needs `since`. So `status`, `floor raise` and an alert tell of the members that send none, and the Python client takes a time.

## What was tried or ruled out

Keeping the index of ids below the floor would not do. It has 46 bits of hash for each id, and a hit is confirmed by reading the block. Without blocks, a month at 15,000 ids a second would falsely refuse 8 payments each second.

`created_s` exempts nothing, since the clients date each call anew.

## Test

[`bare_id_past_retention_is_paid_again`](../../../check/cases/bare_id_past_retention_is_paid_again.py), [`funding_past_retention_is_paid_again`](../../../check/cases/funding_past_retention_is_paid_again.py), [`offer_is_made_again_as_it_ends`](../../../check/cases/offer_is_made_again_as_it_ends.py), [`ids_with_since_are_paid_past_retention`](../../../check/cases/ids_with_since_are_paid_past_retention.py).

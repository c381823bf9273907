# A revoked key's search found later payments

**Status:** fixed.

## How it showed

A check of the client port began a search with a `since_time_us` four seconds ahead, and revoked the key meanwhile. The search returned a payment from after the revocation, with its details.

## Cause

The key was checked at one height, and the search ran to the newest block. `ExportHistory` with `to_newest` did the same.

## Fix

Both stop at the height at which the key was checked. If `since` lies above that, the key is checked again there.

## Test

The case `revoked_key_finds_later_payments`. The export's window is too short for a test.

## Cost

A search no longer shows payments that became final while it ran. Its `height` already said so.

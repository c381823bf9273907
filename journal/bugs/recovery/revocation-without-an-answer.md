# A revocation whose answer was lost was never listed

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

Only a run that was told `settled` listed the key, and a second run is told `unknown_key`.

## Fix

That run lists the key too, if the ledger shows it as revoked.

## Test

`check/cases/revocation_without_an_answer_is_never_listed.py`.

## Cost

One more read after that refusal.

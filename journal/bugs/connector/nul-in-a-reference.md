# A NUL in a reference stopped the payee's hub

**Status:** fixed.

## How it showed

A hub that was written from the manual alone met it. PostgreSQL refused the event at every try.

## Cause

JSON's `reference` was the only text that was not made harmless.

## Fix

A NUL there is written as in the other texts.

## Test

[`nul_in_a_reference_stops_the_payees_hub`](../../../check/cases/nul_in_a_reference_stops_the_payees_hub.py).

## Cost

None.

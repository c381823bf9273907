# Offers of under a second make a member silent

**Status:** fixed.

## How it showed

An independent test of the core found it. A member had three offers of an hour open. Three offers of 1 ms to it expired, and `kestrel_silent_members` rose at once. Any member can do that to another.

## Cause

`Silences::note_events` leaves short offers out when they are made, but counts every expiry, since an end's event has no lifetime.

## Fix

The first three expiries count only if as many counted offers are due by then. Remembering the short offers would be exact, but a member could make a million a second.

## Test

[`offers_of_under_a_second_make_a_member_silent`](../../../check/cases/offers_of_under_a_second_make_a_member_silent.py).

# A released voter's certificate could not be renewed

**Status:** fixed.

## How it showed

An independent test of the core got "the cluster has no replica 0" from `certificate renew`. A new authority would also have shut that replica out without a word.

## Cause

The commands knew only the profile's voters and observers.

## Fix

They add the released voters of the newest handover, except those in `authority/dropped-replicas`. A drop closes no epoch, so the handovers do not show it.

## Test

[`released_voters_certificate_cannot_be_renewed.py`](../../../check/cases/released_voters_certificate_cannot_be_renewed.py) fails on 0.2.0, and holds now. It also checks that a dropped one is forgotten.

## Cost

If release 0.2.0 dropped a released voter in the present epoch, `retire-authorities` asks for its certificate until `roster change --drop` is repeated.

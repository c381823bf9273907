# A released voter failed an empty feed as out of touch

**Status:** fixed.

## How it showed

An independent test of the core asked a released voter of a healthy cluster for its feed.

## Cause

A released voter says that it does not serve, so that payments go elsewhere. The feed took that for a lost majority.

## Fix

The feed asks whether the replica is in touch, whatever its role.

## Test

[`released_voter_fails_an_empty_feed.py`](../../../check/cases/released_voter_fails_an_empty_feed.py) fails on 0.2.0, and holds now.

## Cost

There is none.

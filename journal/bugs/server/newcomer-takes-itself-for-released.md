# A newcomer with the id of a voter that was just dropped never joined

**Status:** fixed.

## How it showed

An independent test of the core used up the other ids. The newcomer got no block in 45 s.

## Cause

The newest handover listed that id as a released voter, so the newcomer dialed the wrong kind of link.

## Fix

A replica takes itself for a released voter only if it holds that voter's key.

## Test

[`newcomer_with_a_just_dropped_id_never_joins.py`](../../../check/cases/newcomer_with_a_just_dropped_id_never_joins.py) fails on 0.2.0, and holds now.

## Cost

There is none.

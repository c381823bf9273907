# A revoked key closed a healthy cluster

**Status:** fixed.

## How it showed

An independent test of the guards revoked a key that had been given an order to recover. With that order, the key still closed every replica.

## Cause

A replica checked the order's approvers, and never its holder.

## Fix

It refuses a holder that its ledger has revoked, or that `revoked-keys.toml` lists. That file only grows, so it outlasts a lost disk and a recovery. It is a new file because 0.2.0 refuses unknown keys in `approvers.toml`.

## Test

`check/cases/revoked_key_closes_the_cluster.py`, and `a_revocation_that_the_ledger_has_lost_stays_in_the_file`.

## Cost

One look at the state for each call with a valid order.

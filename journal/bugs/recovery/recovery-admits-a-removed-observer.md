# A recovery admitted a removed observer again

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it.

## Cause

Neither `recover` nor `open` read `authority/dropped-replicas`.

## Fix

`open` first removes each observer whose key that file lists. If it cannot, as where that takes an order, it says so and opens all the same.

## Test

`check/cases/recovery_admits_a_removed_observer_again.py`.

## Cost

`open` reads the roster if that list is not empty. The observer can still copy the ledger while the cluster is closed.

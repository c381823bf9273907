# `verify --online` refused a true receipt after two recoveries

**Status:** fixed.

## How it showed

An independent test of the clients checked a new receipt with the profile from between two recoveries. It was called not valid, and the cluster was not asked.

## Cause

The check against the profile came first, and a profile takes every timeline that it does not know for a lost one.

## Fix

With `--online`, the profile checks only the signatures. The cluster then says whether it has that very header.

## Test

`check/cases/online_check_refuses_a_true_receipt_after_two_recoveries.py`.

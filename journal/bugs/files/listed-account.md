# A listed account beside its BIC became the settlement account

**Status:** fixed.

## How it showed

An independent test of payment files found it. A pain.001 from 102 to 202 moved money from 101 to 201.

## Cause

The directory tried the settlement account before the listed number.

## Fix

The listed number comes first. The row's id [keeps the settlement account](id-of-a-listed-payer.md), as in 0.2.0.

## What was tried or ruled out

Swapping the two and doing no more would pay every such file of 0.2.0 again.

## Test

[`listed_account_beside_its_bic_becomes_the_settlement_account`](../../../check/cases/listed_account_beside_its_bic_becomes_the_settlement_account.py) and [`files_of_the_previous_release_are_paid_once`](../../../check/cases/files_of_the_previous_release_are_paid_once.py).

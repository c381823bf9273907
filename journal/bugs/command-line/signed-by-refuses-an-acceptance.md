# `verify --signed-by` refused every signed acceptance and rejection

**Status:** fixed.

## How it showed

An independent test of the Rust client and of receipts found that the only receipt which proves that an offer was paid was called invalid, for the very key that had signed it.

## Cause

The command named a receipt's signer only if the receipt was of a request. That of an acceptance is of an event.

## Fix

It names the signer of any receipt that has one.

## Test

[`signed_by_refuses_a_signed_acceptance.py`](../../../check/cases/signed_by_refuses_a_signed_acceptance.py) fails on 0.2.0, and holds now.

## Cost

There is none.
